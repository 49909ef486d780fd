package io.ringstream.ingest.format;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.Sets;
import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.DomainIds;
import io.ringstream.model.PackedChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Writes the realms of one body's accounts as the realm table says. A realm whose name is not
 * settled is left whole and reported, and {@link #rename} shortens it once it has been reserved.
 */
public final class RealmNames {
  private static final int MAX_WARNINGS = 5;
  static final int NETBIOS_CHARS = 15;
  private static final String FULL_WARNING =
      "The table of realms is full, so accounts of further realms keep their whole realm, and do not meet its short name. See \"ringstream realm --help\".";

  private final Map<String, Realm> table;
  private final Set<String> reserved;
  private final Set<String> newRealms = new LinkedHashSet<>();
  private final Set<String> wholeRealms = new HashSet<>();
  private final Map<String, Boolean> lostNames = new HashMap<>();
  private final Set<String> warnings = new LinkedHashSet<>();

  /** {@code reserved} are the realms that this body has reserved itself. */
  RealmNames(Realm.Table table, Set<String> reserved) {
    this.table = table.realms();
    this.reserved = reserved;
  }

  /**
   * Returns the same body, with the names that have been reserved for its new realms.
   *
   * @param onPacked is told the size in bytes of each chunk before it is kept, and may refuse
   */
  public static ParsedBody rename(ParsedBody body, Realm.Table table, LongConsumer onPacked) {
    var names = new RealmNames(table, Set.copyOf(body.newRealms()));
    LogLinks ofLogs = body.ofLogs();
    Assets assets = ofLogs.assets();
    var builder = new ChunkBuilder();
    var chunks = new ArrayList<PackedChunk>();
    var skipped = new LinkedHashMap<>(body.skipped());
    int at = 0;
    int kept = 0;
    int keptBeforeRecord = 0;
    for (PackedChunk packed : body.chunks()) {
      Chunk chunk = packed.unpack();
      for (int row = 0; row < chunk.size(); row++, at++) {
        Link link = ofLogs.contains(at) ? names.renamed(chunk.link(row), assets) : chunk.link(row);
        if (!ofLogs.needsTwoEntities(at) || !link.src().equals(link.dst())) {
          builder.add(link);
          kept++;
        }
        if (ofLogs.isLastOfRecord(at) || !ofLogs.contains(at)) {
          if (kept == keptBeforeRecord) {
            skipped.merge(ParsedBodyBuilder.keyOf(SkipReason.SAME_ENTITY), 1L, Long::sum);
          }
          keptBeforeRecord = kept;
        }
        if (builder.isFull() || (row == chunk.size() - 1 && builder.size() > 0)) {
          chunks.add(PackedChunk.of(builder.take()));
          onPacked.accept(chunks.getLast().bytes().length);
        }
      }
    }
    names.warnings.addAll(body.warnings());
    body.newRealms().forEach(names::noteUsed);
    return new ParsedBody(
        chunks,
        kept,
        body.hash(),
        skipped,
        body.firstProblems(),
        names.warnings(),
        List.of(),
        ofLogs);
  }

  /**
   * Two realms may call themselves by one short name. In a machine's record, it means the realm in
   * which that machine is, so this returns such an account with that whole realm.
   *
   * @param mayBeNew whether the record shows that the machine's DNS domain is a realm
   */
  String inRealmOf(String machine, String entity, boolean mayBeNew) {
    String shortName = AccountNames.realmOf(entity);
    int dot = machine.indexOf('.');
    String realm = Ascii.toLowerCase(machine.substring(dot + 1));
    if (dot < 0 || !Realm.firstLabel(realm).equals(shortName) || !Realm.canHaveShortName(realm)) {
      return entity;
    }
    if (table.containsValue(new Realm(shortName, Realm.State.SET))) {
      return entity;
    }
    // A mail domain often has the short name, and its accounts are those of these machines.
    Realm known = table.get(realm);
    boolean fits =
        known == null
            ? newRealms.contains(realm)
                || (mayBeNew
                    && table.size() < Realm.MAX_COUNT_FOR_LOGONS
                    && table.entrySet().stream()
                        .noneMatch(
                            other ->
                                !DomainIds.isKey(other.getKey())
                                    && other.getValue().name().equals(shortName)))
            : known.name().equals(realm);
    return fits ? entity + realm.substring(shortName.length()) : entity;
  }

  /**
   * Gives an account of that realm's short name the whole realm. If its machine is in another known
   * realm with that first label, the account gets that one.
   */
  String inStatedRealm(String realm, String machine, String entity) {
    String label = Realm.firstLabel(realm);
    if (!AccountNames.realmOf(entity).equals(label)) {
      return entity;
    }
    String name = Ascii.toLowerCase(machine);
    int start = name.indexOf("." + label + ".");
    String shown = start < 0 ? realm : name.substring(start + 1);
    boolean isKnown = table.containsKey(shown) || newRealms.contains(shown);
    return entity + (isKnown ? shown : realm).substring(label.length());
  }

  /** Whether the realm is that machine's name, and no domain is known to have it too. */
  boolean isOwnRealmOf(String machine, String realm) {
    return isNameOf(machine, realm)
        && !machine.contains("." + realm + ".")
        && table.values().stream().noneMatch(known -> known.name().equals(realm));
  }

  /** It leaves the account short if the machine's name has that label anywhere. */
  static String inStatedRealmOfLevel3(String realm, String machine, String entity) {
    String label = Realm.firstLabel(realm);
    boolean isShown = Ascii.toLowerCase(machine).contains("." + label + ".");
    return !isShown && AccountNames.realmOf(entity).equals(label)
        ? entity + realm.substring(label.length())
        : entity;
  }

  /**
   * Gives an account of a short realm the whole realm that has that SID, or else {@link DomainIds a
   * key with the SID}. For a whole realm, it notes the SID.
   *
   * @param mayBeNew whether the record may add an entry to the table
   */
  String inDomain(String sid, String machine, String entity, boolean mayBeNew) {
    String realm = AccountNames.realmOf(entity);
    String key = realm + "." + sid;

    // The assets know a machine's account by its realm alone.
    if (!Realm.canHaveShortName(key) || isNameOf(machine, realm) || entity.contains("$@")) {
      return entity;
    }
    boolean fits =
        table.containsKey(key) || newRealms.contains(key) || (mayBeNew && hasRoomForASid());
    if (DomainIds.isOfWholeRealm(key)) {
      if (fits && mayBeNew) {
        noteUsed(realm);
        noteUsed(key);
      }
      return entity;
    }
    String user = entity.substring(0, entity.length() - realm.length());
    return DomainIds.wholeRealm(realm, sid, Sets.union(table.keySet(), newRealms))
        .map(whole -> user + whole)
        .orElse(fits ? user + key : entity);
  }

  /** A local account has its machine's name as its realm, of which Windows keeps 15 characters. */
  private static boolean isNameOf(String machine, String realm) {
    String name = Realm.firstLabel(Ascii.toLowerCase(machine));
    return name.equals(realm) || (realm.length() == NETBIOS_CHARS && name.startsWith(realm));
  }

  private boolean hasRoomForASid() {
    Set<String> keys = Sets.union(table.keySet(), newRealms);
    return keys.size() < Realm.MAX_COUNT_FOR_LOGONS
        && keys.stream().filter(DomainIds::isKey).count() < DomainIds.MAX_ENTRIES;
  }

  /** Returns the entity with its realm's name in place of the whole realm, if that is settled. */
  String nameOf(String entity) {
    String realm = AccountNames.realmOf(entity);
    Realm known = table.get(realm);
    return known != null && isSettled(realm, known) && !hasLostName(realm, known)
        ? entity.substring(0, entity.length() - realm.length()) + known.name()
        : entity;
  }

  /** What accounts of that whole realm are written with, once its reservation has ended. */
  public static String nameOfRealm(Realm.Table table, String realm) {
    return AccountNames.realmOf(new RealmNames(table, Set.of(realm)).nameOf("account:a@" + realm));
  }

  /** Notes that the body has a link with an account of this whole realm. */
  void noteUsed(String realm) {
    Realm known = table.get(realm);
    if (known != null && isSettled(realm, known)) {
      boolean lacksShortName =
          known.name().equals(realm)
              && known.state() != Realm.State.SET
              && !DomainIds.isOfWholeRealm(realm);
      if (lacksShortName && wholeRealms.size() < MAX_WARNINGS && wholeRealms.add(realm)) {
        warnings.add(whyWhole(realm));
      }
    } else if (!newRealms.contains(realm) && Realm.canHaveShortName(realm)) {
      boolean hasRoom = known != null || table.size() < Realm.MAX_COUNT_FOR_LOGONS;
      if (hasRoom && newRealms.size() < Realm.MAX_COUNT_FOR_LOGONS) {
        newRealms.add(realm);
      } else {
        warnings.add(FULL_WARNING);
      }
    }
  }

  /**
   * The realms that must be reserved before the body is saved, in the order of their first links.
   */
  List<String> newRealms() {
    return List.copyOf(newRealms);
  }

  List<String> warnings() {
    return List.copyOf(warnings);
  }

  /** A SID got a short name before the whole realm with that name was seen to have another SID. */
  private boolean hasLostName(String realm, Realm known) {
    return DomainIds.isKey(realm)
        && known.state() != Realm.State.SET
        && lostNames.computeIfAbsent(
            realm,
            _ ->
                table.entrySet().stream()
                    .anyMatch(
                        other ->
                            !DomainIds.isKey(other.getKey())
                                && other.getValue().name().equals(known.name())
                                && !DomainIds.mayShareName(realm, other.getKey(), table.keySet())));
  }

  /** Another batch's reservation may yet be released, and its name go to another realm. */
  private boolean isSettled(String realm, Realm known) {
    return known.state() != Realm.State.RESERVED || reserved.contains(realm);
  }

  private String whyWhole(String realm) {
    String label = Realm.firstLabel(realm);
    String holder =
        table.entrySet().stream()
            .filter(entry -> entry.getValue().name().equals(label))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse("another realm");
    return "The short name %s went to %s, so accounts of %s keep their whole realm. To accept that, run \"ringstream realm set %3$s %3$s\"."
        .formatted(label, holder, realm);
  }

  private Link renamed(Link link, Assets assets) {
    return new Link(
        renamed(link.src(), assets),
        renamed(link.dst(), assets),
        link.time(),
        link.sensor(),
        link.tags(),
        link.kind(),
        link.sender(),
        link.received());
  }

  /** An admin may just have given the realm a name that is longer than itself. */
  private String renamed(String entity, Assets assets) {
    String name = nameOf(assets.resolveAccount(entity, new Realm.Table(table)));
    return Utf8.encodedLength(name) <= Link.MAX_NAME_BYTES ? name : entity;
  }
}
