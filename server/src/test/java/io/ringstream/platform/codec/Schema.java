package io.ringstream.platform.codec;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every name that the codec writes for some types and all types inside them, one to a line. The
 * class before the first space is only a label; what follows it is in the encoded bytes.
 */
final class Schema {
  /**
   * The module of the API cannot use {@link Since}. These fields are left out while they are null
   * or false.
   */
  private static final Map<String, Integer> LEVELS_IN_THE_API =
      Map.ofEntries(
          Map.entry("Policy.Aging maxLinks", FeatureLevels.THIRD),
          Map.entry("Policy.Aging maxLinksByToken", FeatureLevels.THIRD),
          Map.entry("Policy.Aging everySeconds", FeatureLevels.THIRD),
          Map.entry("Backup.Safeguards learned", FeatureLevels.FOURTH),
          Map.entry("Token facts", FeatureLevels.THIRD),
          Map.entry("Watch.Definition follows", FeatureLevels.THIRD),
          Map.entry("Backup safeguards", FeatureLevels.SECOND),
          Map.entry("Restore.Report stoppedAtHold", FeatureLevels.SECOND),
          Map.entry("Restore.Report safeguards", FeatureLevels.SECOND),
          Map.entry("Watch groupOf", FeatureLevels.THIRD),
          Map.entry("Watch everySeconds", FeatureLevels.THIRD),
          Map.entry("Watch minSize", FeatureLevels.THIRD),
          Map.entry("Watch.Definition groupOf", FeatureLevels.THIRD),
          Map.entry("Watch.Definition everySeconds", FeatureLevels.THIRD),
          Map.entry("Watch.Definition minSize", FeatureLevels.THIRD));

  private static final ObjectMapper MAPPER = CborCodec.newMapper();

  private final SortedSet<String> lines = new TreeSet<>();
  private final Set<String> retired = new HashSet<>();
  private final Map<String, Integer> levelsOfFields = new HashMap<>();
  private final Set<String> labels = new HashSet<>();
  private final Set<Class<?>> visited = new HashSet<>();

  Schema(Collection<Class<?>> roots) {
    roots.forEach(this::visit);
  }

  /** Adds a request's name, its fields and those of its reply. */
  void addRequest(Class<?> request) {
    JavaType reply = MAPPER.constructType(request).findTypeParameters(RpcRequest.class)[0];
    labels.add("Request");
    lines.add(
        "Request named " + CborCodec.nameOf(request) + " " + visit(request) + " " + visit(reply));
  }

  SortedSet<String> lines() {
    return lines;
  }

  /** Whether data with that name can still be read: it is in use, retired or an alias. */
  boolean reads(String line) {
    String[] words = line.split(" ", -1);
    // A type that is no longer reachable was inside a field, whose own line accounts for it.
    return lines.contains(line)
        || retired.contains(words[0] + " " + words[2])
        || !labels.contains(words[0]);
  }

  /** The new fields of pinned records that a release of that level would be given, and refuse. */
  List<String> fieldsUnknownAt(int releasedLevel, Collection<String> pinned) {
    Set<String> records =
        pinned.stream().map(line -> line.split(" ")[0]).collect(Collectors.toSet());
    return levelsOfFields.keySet().stream()
        .filter(line -> !pinned.contains(line) && records.contains(line.split(" ")[0]))
        .filter(line -> levelsOfFields.get(line) <= releasedLevel)
        .toList();
  }

  private String visit(Class<?> type) {
    if (!type.getName().startsWith("io.ringstream.")) {
      return type.getSimpleName();
    }
    var stored =
        MAPPER
            .getSerializationConfig()
            .introspect(MAPPER.constructType(type))
            .findJsonValueAccessor();
    if (stored != null && stored.getRawType().isRecord()) {
      return visit(stored.getRawType());
    }
    String label = type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    if (visited.add(type)) {
      labels.add(label);
      if (type.isEnum()) {
        for (Object constant : type.getEnumConstants()) {
          lines.add(label + " constant " + MAPPER.valueToTree(constant).asText());
        }
      } else if (type.isSealed() && type.isInterface()) {
        for (Class<?> member : type.getPermittedSubclasses()) {
          lines.add(label + " member " + CborCodec.nameOf(member) + " " + visit(member));
        }
      } else {
        visitFields(type, label);
      }
    }
    return label;
  }

  private void visitFields(Class<?> type, String label) {
    for (BeanPropertyDefinition field :
        MAPPER.getSerializationConfig().introspect(MAPPER.constructType(type)).findProperties()) {
      String line = label + " field " + field.getName() + " " + visit(field.getPrimaryType());
      lines.add(line);
      Since since = field.getPrimaryMember().getAnnotation(Since.class);
      levelsOfFields.put(
          line,
          since == null
              ? LEVELS_IN_THE_API.getOrDefault(label + " " + field.getName(), FeatureLevels.FIRST)
              : since.value());
      JsonAlias former = field.getPrimaryMember().getAnnotation(JsonAlias.class);
      if (former != null) {
        Stream.of(former.value()).forEach(name -> retired.add(label + " " + name));
      }
    }
    MovedFields moved = type.getAnnotation(MovedFields.class);
    if (moved != null) {
      Stream.of(moved.names()).forEach(name -> retired.add(label + " " + name));
    }
    JsonIgnoreProperties ignored = type.getAnnotation(JsonIgnoreProperties.class);
    if (ignored != null) {
      for (String name : ignored.value()) {
        retired.add(label + " " + name);
        lines.removeIf(line -> line.startsWith(label + " field " + name + " "));
      }
    }
  }

  private String visit(JavaType type) {
    if (type.isMapLikeType()) {
      return "{" + visit(type.getKeyType()) + ":" + visit(type.getContentType()) + "}";
    }
    return type.isContainerType()
        ? "[" + visit(type.getContentType()) + "]"
        : visit(type.getRawClass());
  }
}
