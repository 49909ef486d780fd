package prototype;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The command line's {@code name=value} settings. README.md explains each. */
final class Options {
  private static final String DEFAULTS =
      """
      design=R workload=sprawl links=6M nodes=4 turns=1 pin=-1 port=14000 dir=/var/tmp
      bytes-per-entity=6 stage-blocks=0 bundle=8 window=4 depth=64 merge=4 filter-bits=12
      cache=probation set-cache=8 shortcuts=yes hints=disk share-reads=no rate=29k paced-seconds=4 slow-millis=0 evidence=no
      index=0 hosts=localhost entities=0 answers=answers
      """;

  private final Map<String, String> values = new LinkedHashMap<>();

  Options(List<String> arguments) {
    for (String setting : DEFAULTS.trim().split("\\s+")) {
      values.put(setting.split("=")[0], setting.split("=")[1]);
    }
    for (String setting : arguments) {
      String[] parts = setting.split("=", 2);
      if (parts.length < 2 || values.put(parts[0], parts[1]) == null) {
        throw new IllegalArgumentException("Unknown setting: " + setting);
      }
    }
  }

  Options with(String... settings) {
    List<String> all = arguments();
    all.addAll(List.of(settings));
    return new Options(all);
  }

  List<String> arguments() {
    var arguments = new ArrayList<String>();
    values.forEach((name, value) -> arguments.add(name + "=" + value));
    return arguments;
  }

  String text(String name) {
    return values.get(name);
  }

  boolean flag(String name) {
    return text(name).equals("yes");
  }

  long number(String name) {
    return Long.parseLong(text(name).replace("k", "000").replace("M", "000000"));
  }

  int integer(String name) {
    return Math.toIntExact(number(name));
  }

  /** False for the reference, a ring that keeps every stage in memory as version 0.1 does. */
  boolean retiresStages() {
    return !text("design").equals("ring");
  }

  /** The forest's memory on all nodes together. */
  long budgetBytes() {
    return number("entities") * number("bytes-per-entity");
  }

  /** The share of the budget in which feeders cache the labels of sets. */
  double setCacheShare() {
    return number("set-cache") / 100.0;
  }

  /** One node's part of that share of the budget. */
  long nodeBytes(double share) {
    return (long) (share * budgetBytes() / number("nodes"));
  }
}
