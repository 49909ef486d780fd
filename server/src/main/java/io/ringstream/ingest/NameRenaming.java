package io.ringstream.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.ingest.format.LevelRenames;
import io.ringstream.ingest.format.RealmNames;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.table.NameKind;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.Renaming;
import io.ringstream.model.search.NamePattern;
import io.ringstream.model.search.PatternTable;
import io.ringstream.platform.codec.FeatureLevels;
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
 * @param allSites those at which a table's address without a prefix may be
 * @param realms for each earlier name of a realm, its new ones
 * @param fromLevel the feature level for whose formats the names were written
 * @param titles those of tables' columns, under which a name without a prefix gets one
 */
record NameRenaming(
    Renamings source,
    @Nullable IngestFile earlierAssets,
    @Nullable IngestFile assets,
    Map<String, List<String>> sites,
    List<String> allSites,
    Map<String, List<String>> realms,
    Realm.Table earlierTable,
    Realm.Table table,
    Set<Trait> traits,
    int fromLevel,
    Set<NameKind> titles)
    implements Renaming {
  private static final String HOST = "host:";
  private static final Pattern SHORT_REALM = Pattern.compile("[^.*:/]+");
  private static final Pattern BARE_ADDRESS = Pattern.compile("[\\p{XDigit}.:]{3,45}");

  /** An account gains at most this many other realms by name. */
  private static final int MAX_REALMS = 8;

  enum Trait {
    /** An address may be at any of the {@code sites}, since no sender has moved. */
    GUESSES_SITES,
    /** A local account gets its machine. */
    COMPLETES,
    /** Addresses without a site match at every site, and so need no name at each. */
    MATCHES_ANY_SITE,
    /** A pattern such as {@code account:ann@corp.*} may be gained. */
    MAY_MATCH_LABELS,
    HAS_UNLISTED_SITES,
    HAS_UNLISTED_REALMS
  }

  @Override
  public boolean isEmpty() {
    return !changesAssets()
        && sites.isEmpty()
        && realms.isEmpty()
        && (assets == null || earlierTable.equals(table))
        && !traits.contains(Trait.COMPLETES)
        && titles.isEmpty();
  }

  @Override
  public long namesAtSites(Collection<String> names) {
    int next = sites.getOrDefault("", List.of()).size();
    boolean areUnlisted = traits.contains(Trait.HAS_UNLISTED_SITES);
    if (next == 0 && allSites.isEmpty() && !areUnlisted) {
      return 0;
    }
    Assets machines = source.read(assetsOfNames());
    long count = 0;
    for (String name : names) {
      String realm = AccountNames.realmOf(name);
      String host = realm.isEmpty() ? name : HOST + realm;
      long addresses =
          Stream.concat(Stream.of(host), machines.addressesOf(host).stream())
              .filter(EntityNameNormalizer::isPrivateHost)
              .count();
      if (addresses > 0 && areUnlisted) {
        return Long.MAX_VALUE;
      }
      count += addresses * next + (isBarePrivateAddress(name) ? allSites.size() : 0);
    }
    return count;
  }

  private boolean isBarePrivateAddress(String name) {
    return titles.contains(NameKind.ADDRESS)
        && BARE_ADDRESS.matcher(name).matches()
        && EntityNameNormalizer.isPrivateHost(HOST + name);
  }

  @Override
  public Renaming forAnySite() {
    return new NameRenaming(
        source,
        earlierAssets,
        assets,
        sites,
        allSites,
        realms,
        earlierTable,
        table,
        Sets.union(traits, Set.of(Trait.MATCHES_ANY_SITE)),
        fromLevel,
        titles);
  }

  /** The list from which the given names have their machines. */
  private @Nullable IngestFile assetsOfNames() {
    return traits.contains(Trait.GUESSES_SITES) ? assets : earlierAssets;
  }

  @Override
  public SortedMap<String, List<String>> newNames(
      Collection<String> names, Collection<String> beside) {
    var found = new TreeMap<String, List<String>>();
    if (isEmpty()) {
      return found;
    }
    var step = new Step(source.read(earlierAssets), source.read(assets), beside);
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
  public boolean isInDoubt(String name, String next) {
    Assets after = source.read(assets);
    return !after.isMachine(name)
        && source.read(earlierAssets).addressesOf(name).stream()
            .anyMatch(address -> after.namesOf(address, table).contains(next));
  }

  @Override
  public Stream<String> examples(String text) {
    Stream<String> ofAssets =
        changesAssets() || !sites.isEmpty() || !realms.isEmpty()
            ? Stream.concat(source.read(earlierAssets).machines(), source.read(assets).aliases())
            : Stream.empty();
    return Stream.of(
            ofAssets,
            traits.contains(Trait.COMPLETES)
                ? ExampleNames.incomplete(text)
                : Stream.<String>empty(),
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
    if (traits.contains(Trait.GUESSES_SITES) && !sites.isEmpty()) {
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

    private final Assets ofNames = source.read(assetsOfNames());
    private final boolean matchesAnySite = traits.contains(Trait.MATCHES_ANY_SITE);
    private final boolean isUpgraded = fromLevel < FeatureLevels.FOURTH;

    /** By address without its site, that address at the sites at which the assets have it. */
    private final ListMultimap<String, String> listedAtSites = ArrayListMultimap.create();

    private final Set<String> placed;
    private final Set<String> stated;

    Step(Assets before, Assets after, Collection<String> beside) {
      this.placed = placed(beside);
      this.stated = placed.isEmpty() ? Set.of() : new HashSet<>(beside);
      this.before = before;
      this.after = after;
      if (matchesAnySite) {
        after
            .aliases()
            .filter(it -> it.startsWith(HOST) && it.indexOf('/') >= 0)
            .forEach(it -> listedAtSites.put(HOST + it.substring(it.indexOf('/') + 1), it));
      }
    }

    /** It rules out most of a long feed at little cost. */
    boolean mayRename(String name) {
      return name.startsWith("account:")
          || before.has(name)
          || after.has(name)
          || !underTitles(name).isEmpty()
          || (isUpgraded && !name.startsWith("domain:"))
          || ((!sites.isEmpty() || matchesAnySite)
              && (name.indexOf('/') >= 0 || EntityNameNormalizer.isPrivateHost(name)));
    }

    Stream<String> newNames(String name) {
      var names = new ArrayList<String>();
      if (changesAssets()) {
        names.addAll(after.namesOf(name, table));
        withWholeRealms(name)
            .map(it -> after.resolve(it, 0, table))
            .filter(after::isMachine)
            .forEach(names::add);
        names.removeAll(before.namesOf(name, table));
        if (before.isMachine(name) && !after.isMachine(name)) {
          before.addressesOf(name).forEach(it -> names.addAll(after.namesOf(it, table)));
        }
      }
      if (!sites.isEmpty() || matchesAnySite) {
        Stream.concat(Stream.of(name), ofNames.addressesOf(name).stream())
            .filter(
                address -> matchesAnySite || !placed.contains(address) || !stated.contains(name))
            .forEach(address -> atNewSites(address).forEach(names::add));
      }
      lostAliases(name).forEach(names::add);
      Stream.concat(Stream.of(name), accountsOfMachine(name))
          .flatMap(this::inNewRealms)
          .forEach(moved -> names.addAll(after.namesOf(moved, table)));
      String realm = AccountNames.realmOf(name);
      if (traits.contains(Trait.COMPLETES) && AccountNames.isLocal(name)) {
        names.add(AccountNames.at(HOST + "*", name));
      } else if (!realm.isEmpty()) {
        // The realm of a local account is its machine.
        newNames(HOST + realm).forEach(host -> names.add(AccountNames.at(host, name)));
      }
      underTitles(name).forEach(entity -> names.addAll(after.namesOf(entity, table)));
      if (isBarePrivateAddress(name)) {
        atSites(HOST + name, allSites).forEach(names::add);
      }
      if (needsItsLabel(realm)) {
        names.add(name + ".*");
      }
      if (isUpgraded) {
        LevelRenames.newNames(name, fromLevel, table).stream()
            // The pattern with the dot also fits a name that Windows has cut short.
            .map(it -> it.replaceFirst("(?<=[^.@])\\*$", ".*"))
            .forEach(it -> names.addAll(after.namesOf(it, table)));
      }
      return names.stream();
    }

    /** What the short name, the DNS name and the account of a machine now give in its place. */
    private Stream<String> lostAliases(String machine) {
      if (!ofNames.isMachine(machine)) {
        return Stream.empty();
      }
      String whole = machine.substring(HOST.length());
      String label = Realm.firstLabel(whole);
      Stream<String> accounts =
          label.equals(whole)
              ? Stream.empty()
              : accountsIn(label, whole.substring(label.length() + 1));
      return Stream.concat(Stream.of(HOST + label, "domain:" + label, "domain:" + whole), accounts)
          .filter(alias -> ofNames.resolve(alias, 0, earlierTable).equals(machine))
          .map(alias -> after.resolve(alias, 0, table))
          .map(this::withRealmsName);
    }

    /**
     * A machine's account as logs may have it, since the assets see it before its realm is short.
     */
    private Stream<String> withWholeRealms(String name) {
      String realm = AccountNames.realmOf(name);
      return name.contains("$@")
          ? table.realms().entrySet().stream()
              .filter(entry -> entry.getValue().name().equals(realm))
              .map(entry -> name.substring(0, name.length() - realm.length()) + entry.getKey())
          : Stream.empty();
    }

    private String withRealmsName(String entity) {
      String realm = AccountNames.realmOf(entity);
      return realm.isEmpty()
          ? entity
          : entity.substring(0, entity.length() - realm.length())
              + RealmNames.nameOfRealm(table, realm);
    }

    /** The ways in which logs write a machine's account. */
    private Stream<String> accountsIn(String label, String domain) {
      return Stream.of(
              domain, Realm.firstLabel(domain), RealmNames.nameOfRealm(earlierTable, domain))
          .map(realm -> "account:" + label + "$@" + realm);
    }

    /** Whether that realm may be written with endings that cannot be listed. */
    private boolean needsItsLabel(String realm) {
      return traits.contains(Trait.MAY_MATCH_LABELS)
          && SHORT_REALM.matcher(realm).matches()
          && (traits.contains(Trait.HAS_UNLISTED_REALMS)
              || realms.getOrDefault(realm, List.of()).size() > MAX_REALMS);
    }

    private Stream<String> inNewRealms(String account) {
      String realm = AccountNames.realmOf(account);
      String user = account.substring(0, account.length() - realm.length());
      return realms.getOrDefault(realm, List.of()).stream()
          .limit(MAX_REALMS)
          .map(next -> user + next);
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
      List<String> next = sites.getOrDefault(site, List.of());
      if (isNetwork
          ? site.isEmpty()
          : !name.startsWith(HOST) || !EntityNameNormalizer.isPrivateHost(HOST + rest)) {
        return Stream.empty();
      } else if (site.isEmpty()) {
        return atSites(name, next);
      }
      return next.stream()
          .map(to -> HOST + (to.isEmpty() ? "" : to + "/") + rest)
          .flatMap(moved -> after.namesOf(moved, table).stream());
    }

    /** The names that a private address without a site has at those sites. */
    private Stream<String> atSites(String address, List<String> some) {
      Stream<String> placedAt =
          matchesAnySite
              ? listedAtSites.get(address).stream()
              : some.stream().map(site -> EntityNameNormalizer.atSite(site, address));
      return Stream.concat(
          matchesAnySite ? Stream.of(address) : Stream.empty(),
          placedAt.flatMap(moved -> after.namesOf(moved, table).stream()));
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
