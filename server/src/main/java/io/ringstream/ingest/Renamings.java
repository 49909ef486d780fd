package io.ringstream.ingest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.ringstream.api.Realm;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.ingest.NameRenaming.Trait;
import io.ringstream.ingest.format.RealmNames;
import io.ringstream.ingest.format.field.AssetCsv;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.ingest.format.table.NameKind;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.Renaming;
import io.ringstream.metadata.Spellings;
import io.ringstream.metadata.StoredRealm;
import io.ringstream.model.DomainIds;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.Spelling;
import io.ringstream.service.Spelling.Kind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes {@link NameRenaming}s, and keeps the two lists of assets that a change compares. */
public final class Renamings implements Renaming.Source {
  private final LoadingCache<IngestFile, Assets> parsed =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(2)
          .softValues()
          .build(CacheLoader.from(file -> AssetCsv.parse(file.get())));

  @Override
  public Renaming inForce(ClusterMetadata metadata, long sinceMillis) {
    return since(metadata, sinceMillis, completes(metadata), false);
  }

  @Override
  public Renaming since(ClusterMetadata metadata, long millis) {
    return since(metadata, millis, completes(metadata), true);
  }

  @Override
  public Renaming forHolds(ClusterMetadata metadata, long millis) {
    return since(metadata, millis, false, false);
  }

  private Renaming since(
      ClusterMetadata metadata, long sinceMillis, boolean prefixesAddresses, boolean isForWatch) {
    List<Spellings.Use> uses = Spellings.in(metadata).uses();
    var titles = EnumSet.noneOf(NameKind.class);
    if (prefixesAddresses) {
      titles.add(NameKind.ADDRESS);
    }
    used(uses, Kind.TITLE, Long.MIN_VALUE).forEach(it -> titles.add(NameKind.valueOf(it.value())));
    Realm.Table table = tableIn(metadata);
    Map<String, List<String>> realms = realmNames(metadata, Map.of());
    meaningsOfShortNames(metadata, uses, sinceMillis)
        .forEach(
            realm -> add(realms, Realm.firstLabel(realm), RealmNames.nameOfRealm(table, realm)));
    List<String> sites = sitesOfBareAddresses(metadata, uses, sinceMillis);
    List<String> allSites =
        Stream.concat(
                metadata.access().tokens().tokens().stream()
                    .filter(token -> !token.awaitsSite())
                    .map(Token::site),
                used(uses, Kind.SITE, Long.MIN_VALUE).map(Spelling::value))
            .filter(site -> !site.isEmpty())
            .distinct()
            .sorted()
            .toList();
    var traits = EnumSet.of(Trait.GUESSES_SITES);
    if (completes(metadata)) {
      traits.add(Trait.COMPLETES);
    }
    int fromLevel = FeatureLevels.FOURTH;
    if (isForWatch && metadata.featureLevel() >= FeatureLevels.FOURTH) {
      traits.add(Trait.MAY_MATCH_LABELS);
      List<String> full = new Spellings(uses).sendersWithoutRoom();
      if (!full.isEmpty()) {
        traits.add(Trait.HAS_UNLISTED_REALMS);
      }
      if (full.stream().anyMatch(sender -> !sender.equals(Spelling.ANYBODY))) {
        traits.add(Trait.HAS_UNLISTED_SITES);
      }
      fromLevel =
          used(uses, Kind.UPGRADE, sinceMillis)
              .mapToInt(it -> Integer.parseInt(it.value()))
              .reduce(fromLevel, Math::min);
    }
    return new NameRenaming(
        this,
        null,
        assetsIn(metadata),
        sites.isEmpty() ? Map.of() : Map.of("", sites),
        allSites,
        realms,
        new Realm.Table(Map.of()),
        table,
        traits,
        fromLevel,
        titles);
  }

  /**
   * An entry of the realm table can change what its first label means at some computers, or with
   * some SID. That counts as a sender stating each realm with that label.
   */
  @Override
  public List<Spelling> spellingsOf(ClusterMetadata before, ClusterMetadata after) {
    var spellings = new ArrayList<Spelling>();
    if (before.featureLevel() < FeatureLevels.FOURTH
        && after.featureLevel() >= FeatureLevels.FOURTH) {
      spellings.add(
          new Spelling(Spelling.ANYBODY, Kind.UPGRADE, Integer.toString(before.featureLevel())));
    }
    Realm.Table table = tableIn(after);
    Set<String> labels =
        Sets.symmetricDifference(tableIn(before).realms().entrySet(), table.realms().entrySet())
            .stream()
            .map(entry -> Realm.firstLabel(entry.getKey()))
            .collect(Collectors.toSet());
    for (String realm : table.realms().keySet()) {
      String label = Realm.firstLabel(realm);
      if (completes(after)
          && labels.contains(label)
          && !DomainIds.isOfWholeRealm(realm)
          && !RealmNames.nameOfRealm(table, realm).equals(label)) {
        spellings.add(new Spelling(Spelling.ANYBODY, Kind.REALM, realm));
      }
    }
    return spellings;
  }

  /**
   * The realms that senders state. A short name that the table gives to another realm is that
   * realm's own, so there only the senders that have moved since count.
   */
  private static Stream<String> meaningsOfShortNames(
      ClusterMetadata metadata, List<Spellings.Use> uses, long sinceMillis) {
    Set<String> taken =
        metadata.naming().realms().values().stream()
            .map(it -> it.realm().name())
            .collect(Collectors.toSet());
    Stream<String> stated =
        Stream.concat(
            metadata.access().tokens().tokens().stream().map(it -> it.stated(SenderFact.REALM)),
            used(uses, Kind.REALM, Long.MIN_VALUE).map(Spelling::value));
    return Streams.concat(
            stated.filter(realm -> !taken.contains(Realm.firstLabel(realm))),
            createdSince(metadata, sinceMillis).map(it -> it.stated(SenderFact.REALM)),
            used(uses, Kind.REALM, sinceMillis).map(Spelling::value))
        .distinct();
  }

  /** A new branch and one that has moved to a new token look alike. */
  private static Stream<Token> createdSince(ClusterMetadata metadata, long millis) {
    return metadata.access().tokens().tokens().stream()
        .filter(token -> token.role() == Token.Role.SENSOR && !token.awaitsSite())
        .filter(token -> token.createdAt().toEpochMilli() >= millis);
  }

  /** While a sensor has no site, an address without one is a name in its own right. */
  private static List<String> sitesOfBareAddresses(
      ClusterMetadata metadata, List<Spellings.Use> uses, long sinceMillis) {
    List<Spelling> stated = used(uses, Kind.SITE, Long.MIN_VALUE).toList();
    List<String> ofSensors =
        metadata.access().tokens().tokens().stream()
            .filter(token -> token.role() == Token.Role.SENSOR && !token.awaitsSite())
            .filter(
                token ->
                    !token.site().isEmpty()
                        || stated.stream().noneMatch(it -> it.sender().equals(token.name())))
            .map(Token::site)
            .toList();
    Stream<String> sites =
        ofSensors.contains("")
            ? Stream.concat(
                createdSince(metadata, sinceMillis)
                    .map(Token::site)
                    .filter(site -> !site.isEmpty()),
                used(uses, Kind.SITE, sinceMillis).map(Spelling::value))
            : Stream.concat(ofSensors.stream(), stated.stream().map(Spelling::value));
    return sites.distinct().sorted().toList();
  }

  private static Stream<Spelling> used(List<Spellings.Use> uses, Kind kind, long sinceMillis) {
    return uses.stream()
        .filter(use -> use.spelling().kind() == kind && use.sinceMillis() >= sinceMillis)
        .map(Spellings.Use::spelling);
  }

  @Override
  public Renaming between(ClusterMetadata before, ClusterMetadata after) {
    Map<String, String> earlier =
        before.access().tokens().tokens().stream()
            .collect(Collectors.toMap(Token::name, Token::site));
    Map<String, List<String>> sites =
        after.access().tokens().tokens().stream()
            .filter(token -> !earlier.getOrDefault(token.name(), token.site()).equals(token.site()))
            .collect(
                Collectors.groupingBy(
                    token -> earlier.getOrDefault(token.name(), ""),
                    Collectors.mapping(Token::site, Collectors.toList())));
    Map<String, List<String>> realms = realmNames(after, before.naming().realms());
    for (Token token : after.access().tokens().tokens()) {
      before
          .access()
          .tokens()
          .named(token.name())
          .ifPresent(old -> addStatedRealm(realms, old, token, after.naming().realms()));
    }
    boolean completes = completes(after) && !completes(before);
    return new NameRenaming(
        this,
        assetsIn(before),
        assetsIn(after),
        sites,
        List.of(),
        realms,
        tableIn(before),
        tableIn(after),
        completes ? Set.of(Trait.COMPLETES) : Set.of(),
        FeatureLevels.FOURTH,
        completes ? Set.of(NameKind.ADDRESS) : Set.of());
  }

  private static boolean completes(ClusterMetadata metadata) {
    return metadata.featureLevel() >= FeatureLevels.THIRD;
  }

  Assets read(@Nullable IngestFile file) {
    return file == null ? Assets.NONE : parsed.getUnchecked(file);
  }

  /** The new name of each realm by its earlier one. A realm that is in no table is whole. */
  private static Map<String, List<String>> realmNames(
      ClusterMetadata metadata, Map<String, StoredRealm> earlier) {
    var names = new TreeMap<String, String>();
    for (Map<String, StoredRealm> table : List.of(earlier, metadata.naming().realms())) {
      table.forEach(
          (it, _) -> names.put(nameIn(earlier, it), nameIn(metadata.naming().realms(), it)));
    }
    names.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    return new TreeMap<>(Maps.transformValues(names, List::of));
  }

  /** A token's realm decides what its first label means in that token's logs. */
  private static void addStatedRealm(
      Map<String, List<String>> names, Token before, Token after, Map<String, StoredRealm> table) {
    List<String> stated = List.of(before.stated(SenderFact.REALM), after.stated(SenderFact.REALM));
    for (String label : stated.stream().map(Realm::firstLabel).distinct().toList()) {
      List<String> meanings =
          stated.stream()
              .map(it -> Realm.firstLabel(it).equals(label) ? nameIn(table, it) : label)
              .toList();
      add(names, meanings.getFirst(), meanings.getLast());
    }
  }

  private static void add(Map<String, List<String>> names, String realm, String next) {
    if (!realm.equals(next)) {
      names.merge(
          realm,
          List.of(next),
          (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
    }
  }

  private static String nameIn(Map<String, StoredRealm> table, String realm) {
    StoredRealm stored = table.get(realm);
    return stored == null ? realm : stored.realm().name();
  }

  private static @Nullable IngestFile assetsIn(ClusterMetadata metadata) {
    return metadata.naming().ingestFiles().get(IngestFile.ASSETS);
  }

  /** That a reserved name is claimed renames nothing. */
  private static Realm.Table tableIn(ClusterMetadata metadata) {
    return new Realm.Table(
        new TreeMap<>(
            Maps.transformValues(
                metadata.naming().realms(),
                it ->
                    it.realm().state() == Realm.State.RESERVED
                        ? new Realm(it.realm().name(), Realm.State.CLAIMED)
                        : it.realm())));
  }
}
