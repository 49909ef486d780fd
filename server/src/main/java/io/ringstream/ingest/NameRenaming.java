package io.ringstream.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.table.NameKind;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.Renaming;
import io.ringstream.model.search.NamePattern;
import io.ringstream.model.search.PatternTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Retraces what the formats do to a name: they complete it, add the site, look the asset up, and
 * shorten the realm.
 *
 * @param sites for each earlier site, where its senders are now; the main network is empty
 * @param realms for each earlier name of a realm, its new ones
 * @param guessesSites an address may be at any of the {@code sites}, since no sender has moved
 * @param completes a local account gets its machine
 * @param titles those of tables' columns, under which a name without a prefix gets one
 */
record NameRenaming(
    Renamings source,
    @Nullable IngestFile earlierAssets,
    @Nullable IngestFile assets,
    Map<String, List<String>> sites,
    Map<String, List<String>> realms,
    Realm.Table table,
    boolean guessesSites,
    boolean completes,
    Set<NameKind> titles)
    implements Renaming {
  private static final String HOST = "host:";
  private static final Pattern BARE_ADDRESS = Pattern.compile("[\\p{XDigit}.:]{3,45}");

  @Override
  public boolean isEmpty() {
    return !changesAssets()
        && sites.isEmpty()
        && realms.isEmpty()
        && !completes
        && titles.isEmpty();
  }

  @Override
  public SortedMap<String, List<String>> newNames(
      Collection<String> names, Collection<String> beside) {
    var found = new TreeMap<String, List<String>>();
    if (isEmpty()) {
      return found;
    }
    var step = new Step(source.read(earlierAssets), source.read(assets), placed(beside));
    var patterns = new TreeMap<Integer, String>();
    for (String name : names) {
      if (step.mayRename(name)) {
        add(found, name, step.newNames(name));
      }
      if (changesAssets() && PatternTable.isLikePattern(name)) {
        patterns.put(patterns.size(), name);
      }
    }
    if (!patterns.isEmpty()) {
      step.addMachinesWithin(patterns, found);
    }
    return found;
  }

  @Override
  public boolean isInDoubt(String name) {
    return source.read(earlierAssets).isMachine(name) && !source.read(assets).isMachine(name);
  }

  @Override
  public Stream<String> examples(String text) {
    Stream<String> ofAssets =
        changesAssets() || !sites.isEmpty() || !realms.isEmpty()
            ? Stream.concat(source.read(earlierAssets).machines(), source.read(assets).aliases())
            : Stream.empty();
    return Stream.of(
            ofAssets,
            completes ? ExampleNames.incomplete(text) : Stream.<String>empty(),
            sites.keySet().stream()
                .flatMap(
                    site ->
                        ExampleNames.privateHosts(text)
                            .map(host -> EntityNameNormalizer.atSite(site, host))),
            realms.keySet().stream().flatMap(realm -> ExampleNames.accounts(text, realm)))
        .flatMap(some -> some);
  }

  /** The private addresses whose site one of those names states. */
  private Set<String> placed(Collection<String> names) {
    var addresses = new HashSet<String>();
    if (guessesSites && !sites.isEmpty()) {
      Assets machines = source.read(assets);
      names.stream()
          .flatMap(name -> Stream.concat(Stream.of(name), machines.addressesOf(name).stream()))
          .filter(name -> name.startsWith(HOST) && name.indexOf('/') >= 0)
          .forEach(name -> addresses.add(HOST + name.substring(name.indexOf('/') + 1)));
    }
    return addresses;
  }

  private boolean changesAssets() {
    return !Objects.equals(earlierAssets, assets);
  }

  private static void add(Map<String, List<String>> found, String name, Stream<String> others) {
    others
        .filter(other -> !other.equals(name) && Utf8.encodedLength(other) <= Link.MAX_NAME_BYTES)
        .distinct()
        .forEach(other -> found.computeIfAbsent(name, _ -> new ArrayList<>()).add(other));
  }

  /** The renaming, with both lists of assets read. */
  private final class Step {
    private final Assets before;
    private final Assets after;

    private final Set<String> placed;

    Step(Assets before, Assets after, Set<String> placed) {
      this.placed = placed;
      this.before = before;
      this.after = after;
    }

    /** It rules out most of a long feed at little cost. */
    boolean mayRename(String name) {
      return name.startsWith("account:")
          || before.has(name)
          || after.has(name)
          || !underTitles(name).isEmpty()
          || (!sites.isEmpty()
              && (name.indexOf('/') >= 0 || EntityNameNormalizer.isPrivateHost(name)));
    }

    Stream<String> newNames(String name) {
      var names = new ArrayList<String>();
      if (changesAssets()) {
        names.addAll(after.namesOf(name, table));
        names.removeAll(before.namesOf(name, table));
        if (before.isMachine(name) && !after.isMachine(name)) {
          before.addressesOf(name).forEach(it -> names.addAll(after.namesOf(it, table)));
        }
      }
      if (!sites.isEmpty() && !placed.contains(name)) {
        Stream.concat(Stream.of(name), before.addressesOf(name).stream())
            .flatMap(this::atNewSites)
            .forEach(moved -> names.addAll(after.namesOf(moved, table)));
      }
      Stream.concat(Stream.of(name), accountsOfMachine(name))
          .flatMap(this::inNewRealms)
          .forEach(moved -> names.addAll(after.namesOf(moved, table)));
      String realm = AccountNames.realmOf(name);
      if (completes && AccountNames.isLocal(name)) {
        names.add(AccountNames.at(HOST + "*", name));
      } else if (!realm.isEmpty()) {
        // The realm of a local account is its machine.
        newNames(HOST + realm).forEach(host -> names.add(AccountNames.at(host, name)));
      }
      underTitles(name).forEach(entity -> names.addAll(after.namesOf(entity, table)));
      return names.stream();
    }

    private Stream<String> inNewRealms(String account) {
      String realm = AccountNames.realmOf(account);
      String user = account.substring(0, account.length() - realm.length());
      return realms.getOrDefault(realm, List.of()).stream().map(next -> user + next);
    }

    /** Those that the assets replace by that machine. */
    private Stream<String> accountsOfMachine(String name) {
      int dot = name.indexOf('.');
      if (realms.isEmpty() || dot < 0 || !after.isMachine(name)) {
        return Stream.empty();
      }
      String domain = name.substring(dot + 1);
      Realm known = table.realms().get(domain);
      return Stream.of(domain, known == null ? Realm.firstLabel(domain) : known.name())
          .map(realm -> "account:" + name.substring(HOST.length(), dot) + "$@" + realm)
          .filter(account -> after.resolveAccount(account, table).equals(name));
    }

    /** The entities that tables make of a name without a prefix. */
    private List<String> underTitles(String name) {
      String host =
          titles.contains(NameKind.ADDRESS) && BARE_ADDRESS.matcher(name).matches()
              ? EntityNameNormalizer.host(name)
              : null;
      if (host != null) {
        return List.of(host);
      }
      var entities = new ArrayList<String>(0);
      for (NameKind title : titles) {
        String entity =
            title == NameKind.ADDRESS || PatternTable.isLikePattern(name)
                ? null
                : title.entityOf(name);
        if (entity != null && !entity.equals(name)) {
          entities.add(entity);
        }
      }
      return entities;
    }

    /** A network without a site matches at every site already. */
    private Stream<String> atNewSites(String name) {
      String text = name.startsWith(HOST) ? name.substring(HOST.length()) : name;
      boolean isNetwork = text.indexOf('/') >= 0 && NamePattern.isNetwork(name);
      String rest =
          isNetwork ? NamePattern.withoutKindAndSite(name) : text.substring(text.indexOf('/') + 1);
      String site = text.substring(0, Math.max(0, text.length() - rest.length() - 1));
      boolean moves =
          sites.containsKey(site)
              && (isNetwork
                  ? !site.isEmpty()
                  : name.startsWith(HOST) && EntityNameNormalizer.isPrivateHost(HOST + rest));
      return moves
          ? sites.getOrDefault(site, List.of()).stream()
              .map(next -> HOST + (next.isEmpty() ? "" : next + "/") + rest)
          : Stream.empty();
    }

    /** A pattern needs each machine that it does not match, though it matches one of its names. */
    void addMachinesWithin(Map<Integer, String> patterns, Map<String, List<String>> found) {
      var matcher = new PatternTable(patterns);
      var known = new HashSet<String>();
      after
          .aliases()
          .forEach(
              alias -> {
                for (int pattern : matching(matcher, alias)) {
                  add(
                      found,
                      patterns.getOrDefault(pattern, ""),
                      newNames(alias)
                          .filter(machine -> !matching(matcher, machine).contains(pattern))
                          .filter(machine -> known.add(pattern + machine)));
                }
              });
    }

    private static Set<Integer> matching(PatternTable patterns, String name) {
      var numbers = new HashSet<Integer>();
      byte[] bytes = name.getBytes(UTF_8);
      patterns.forEachMatch(bytes, 0, bytes.length, numbers::add);
      return numbers;
    }
  }
}
