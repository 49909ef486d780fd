package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.TimestampParser.FIRST_LIKELY_MILLIS;

import com.google.common.base.Ascii;
import io.ringstream.api.Realm;
import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.CommonAddresses;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.OptionalLinkKind;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.Outcome;
import io.ringstream.model.DomainIds;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the links of one record of a log, and gives all of them or none. It completes their
 * names with what the cluster knows: the site, the assets and the realms.
 */
final class RecordLinks {
  private static final String EARLY_WARNING =
      "Some records have no time later than 1973. Their links were saved with those dates, so a cut by age will drop them. Check the sensor's clock.";
  private static final int MAX_LINKS = 4 * LogFieldValues.MAX_PER_FIELD;

  private record Draft(String src, String dst, String kind, List<String> tags) {}

  private final ParsedBodyBuilder packer;
  private final boolean keepsSelfLinks;
  private final Assets assets;
  private final Realm.Table realms;
  private final String statedRealm;
  private final Set<OptionalLinkKind> extras = EnumSet.noneOf(OptionalLinkKind.class);
  private final LinkFieldBuffer src = LinkFieldBuffer.name("a name");
  private final LinkFieldBuffer dst = LinkFieldBuffer.name("a name");
  private final LinkFieldBuffer sensor = LinkFieldBuffer.sensor();
  private final LinkFieldBuffer kind = LinkFieldBuffer.kind();
  private final LinkFieldBuffer tag = LinkFieldBuffer.tag();
  private final List<Draft> drafts = new ArrayList<>();
  private final boolean completesLocalNames;
  private final boolean hasFourthRules;
  private final Set<String> localAccounts = new HashSet<>();
  private String computer = "";
  private String domainSid = "";
  private String kindPrefix = "";
  private boolean hasWantedSelfLinks;

  RecordLinks(ParsedBodyBuilder packer, ParseOptions reading, boolean keepsSelfLinks) {
    this.packer = packer;
    this.keepsSelfLinks = keepsSelfLinks;
    this.assets = packer.assets();
    this.completesLocalNames = reading.naming().completesLocalNames();
    this.hasFourthRules = reading.naming().hasFourthRules();
    this.realms = reading.naming().realms();
    this.statedRealm = reading.stated(SenderFact.REALM).map(SenderFact.REALM::normalize).orElse("");
    reading.extras().forEach(extra -> extras.add(OptionalLinkKind.named(extra)));
  }

  boolean wants(OptionalLinkKind extra) {
    return extras.contains(extra);
  }

  /** Begins the next record. Returns false if its outcome has made it a skipped one. */
  boolean begin(Outcome outcome) {
    drafts.clear();
    localAccounts.clear();
    computer = "";
    domainSid = "";
    hasWantedSelfLinks = keepsSelfLinks;
    kindPrefix = "";
    return switch (outcome) {
      case SUCCEEDED -> true;
      case FAILED_LOGON ->
          beginAttempt(OptionalLinkKind.FAILED_LOGONS, "failed:", SkipReason.FAILED_LOGON);
      case BLOCKED -> beginAttempt(OptionalLinkKind.BLOCKED, "blocked:", SkipReason.BLOCKED);
    };
  }

  private boolean beginAttempt(OptionalLinkKind extra, String prefix, SkipReason reason) {
    kindPrefix = prefix;
    if (!wants(extra)) {
      packer.skip(reason);
    }
    return wants(extra);
  }

  /** Links each source to each destination. An empty name is none. */
  void join(List<String> sources, List<String> destinations, String ofKind, List<String> tags)
      throws BadRecordException {
    if (sources.size() > 1 && destinations.size() > 1) {
      throw new BadRecordException(
          "both ends have several values, and the record does not say which belong together");
    }
    String wholeKind = kindPrefix.isEmpty() ? ofKind : kindPrefix + ofKind;
    for (String source : sources) {
      for (String destination : destinations) {
        if (!source.isEmpty() && !destination.isEmpty()) {
          drafts.add(new Draft(source, destination, wholeKind, tags));
        }
      }
    }
    if (drafts.size() > MAX_LINKS) {
      throw new BadRecordException("a record may give " + MAX_LINKS + " links");
    }
  }

  /** For domains that were asked for over loopback. That joins nobody, and a watch sees them. */
  void joinDomainsToThemselves(List<String> names, String ofKind, List<String> tags)
      throws BadRecordException {
    for (String name : names) {
      if (name.startsWith("domain:")) {
        join(List.of(name), List.of(name), ofKind, tags);
        hasWantedSelfLinks = true;
      }
    }
  }

  boolean isEmpty() {
    return drafts.isEmpty();
  }

  boolean wantsComputer() {
    return hasFourthRules ? hasAccount() : hasLocalAccount();
  }

  /** Whether the record has an account such as root, which belongs to one machine. */
  private boolean hasLocalAccount() {
    for (Draft draft : drafts) {
      if (AccountNames.isLocal(draft.src()) || AccountNames.isLocal(draft.dst())) {
        return completesLocalNames;
      }
    }
    return false;
  }

  /** Says whose those accounts are. Otherwise they belong to the record's first host. */
  void setComputer(String host) {
    computer = host.startsWith("host:") ? host : "";
  }

  boolean wantsSid() {
    return completesLocalNames && hasAccount();
  }

  /** Says which Windows SID the record's account has. Any other id is passed over. */
  void setSid(String sid) {
    domainSid = DomainIds.ofAccount(sid);
  }

  void finish(long timeMillis, String sensorName) throws BadRecordException {
    finishRow(timeMillis, sensorName);
    if (timeMillis < FIRST_LIKELY_MILLIS && !drafts.isEmpty()) {
      packer.warn(EARLY_WARNING);
    }
  }

  /** The same for a table, which has its own words for an early time. */
  void finishRow(long timeMillis, String sensorName) throws BadRecordException {
    if (hasLocalAccount()) {
      placeLocalAccounts(timeMillis);
    }
    boolean knowsComputer = hasFourthRules && !computer.isEmpty();
    if (knowsComputer) {
      rename(name -> isOfComputer(name) ? placed(locate(computer, timeMillis), name) : name);
    }
    separateCommonAddresses();
    if (sensorName.indexOf('.') >= 0 && hasAccount()) {
      String logger = "host:" + sensorName;
      boolean isLogonThere =
          kindPrefix.isEmpty()
              && drafts.stream().anyMatch(it -> Ascii.equalsIgnoreCase(it.dst(), logger));
      rename(name -> packer.realms().inRealmOf(sensorName, name, isLogonThere));
    }
    if (!statedRealm.isEmpty() && hasAccount()) {
      rename(
          name ->
              hasFourthRules
                  ? packer.realms().inStatedRealm(statedRealm, sensorName, name)
                  : RealmNames.inStatedRealmOfLevel3(statedRealm, sensorName, name));
    }
    if (!domainSid.isEmpty()) {
      rename(
          name ->
              isAccount(name) && !localAccounts.contains(name)
                  ? packer
                      .realms()
                      .inDomain(
                          domainSid, knowsComputer ? "" : sensorName, name, kindPrefix.isEmpty())
                  : name);
    }
    if (assets.rows() > 0 || !packer.site().isEmpty() || packer.awaitsSite()) {
      rename(name -> locate(name, timeMillis));
    }
    if (!hasWantedSelfLinks
        && drafts.removeIf(it -> withRealmName(it.src()).equals(withRealmName(it.dst())))
        && drafts.isEmpty()) {
      packer.skip(SkipReason.SAME_ENTITY);
      return;
    }
    // The first link is checked below, while nothing has been given yet.
    for (int at = 1; at < drafts.size(); at++) {
      load(drafts.get(at));
    }
    LinkFieldBuffer ownSensor = sensorOf(sensorName);
    for (Draft draft : drafts) {
      load(draft);
      packer.link(src, dst, timeMillis, ownSensor, draft.tags(), kind);

      // The realm of a failed attempt may be mistyped, so it takes no short name.
      if (kindPrefix.isEmpty()) {
        noteRealm(draft.src());
        noteRealm(draft.dst());
      }
    }
    packer.endLogRecord(drafts.size(), hasWantedSelfLinks);
  }

  private void placeLocalAccounts(long timeMillis) {
    Optional<String> owner =
        Stream.concat(
                Stream.of(computer), drafts.stream().flatMap(it -> Stream.of(it.dst(), it.src())))
            .filter(name -> name.startsWith("host:"))
            .findFirst()
            .or(this::endWithoutPrefix);
    if (owner.isPresent()) {
      String host = locate(owner.get(), timeMillis);
      rename(name -> AccountNames.isLocal(name) ? placed(host, name) : name);
    }
  }

  /** In a table such as User,Server only the account's title may be known. */
  private Optional<String> endWithoutPrefix() {
    return drafts.stream()
        .flatMap(it -> Stream.of(it.dst(), it.src()))
        .filter(name -> hasFourthRules && !name.contains(":"))
        .map(name -> "host:" + Ascii.toLowerCase(name))
        .findFirst();
  }

  private String placed(String host, String account) {
    String local = AccountNames.at(host, account);
    localAccounts.add(local);
    return local;
  }

  /**
   * Windows writes a local account with its machine's short name, which other machines have too.
   */
  private boolean isOfComputer(String entity) {
    String realm = AccountNames.realmOf(entity);
    return !realm.isEmpty()
        && !localAccounts.contains(entity)
        && !entity.contains("$@")
        && !realm.equals(Realm.firstLabel(statedRealm))
        && packer.realms().isOwnRealmOf(computer.substring("host:".length()), realm);
  }

  /** Links each end to itself instead. That joins nobody, and a watch on either still sees it. */
  private void separateCommonAddresses() {
    for (int at = drafts.size() - 1; at >= 0; at--) {
      Draft it = drafts.get(at);
      if (!it.src().equals(it.dst())
          && (CommonAddresses.contains(it.src(), it.kind())
              || CommonAddresses.contains(it.dst(), it.kind()))) {
        drafts.set(at, new Draft(it.src(), it.src(), it.kind(), it.tags()));
        drafts.add(new Draft(it.dst(), it.dst(), it.kind(), it.tags()));
        hasWantedSelfLinks = true;
      }
    }
  }

  private boolean hasAccount() {
    return drafts.stream().anyMatch(it -> isAccount(it.src()) || isAccount(it.dst()));
  }

  private void rename(UnaryOperator<String> names) {
    drafts.replaceAll(
        it -> new Draft(names.apply(it.src()), names.apply(it.dst()), it.kind(), it.tags()));
  }

  private String locate(String entity, long timeMillis) {
    packer.requireSiteOf(entity);
    if (assets.dependsOnNewRealms(entity, realms)) {
      packer.renameAtEnd();
      return entity;
    }
    return assets.resolve(EntityNameNormalizer.atSite(packer.site(), entity), timeMillis, realms);
  }

  /** Fills the buffers, which check each field against its limits. */
  private void load(Draft draft) throws BadRecordException {
    src.set(withRealmName(draft.src()));
    dst.set(withRealmName(draft.dst()));
    kind.set(draft.kind());
    if (!draft.tags().isEmpty()) {
      packer.requireFewTags(draft.tags(), false);
      for (String text : packer.withRequestTags(draft.tags())) {
        tag.set(text);
      }
    }
  }

  private String withRealmName(String entity) {
    return isAccount(entity) ? packer.realms().nameOf(entity) : entity;
  }

  /** The table of realms has no room for every machine. */
  private void noteRealm(String entity) {
    if (isAccount(entity) && !localAccounts.contains(entity)) {
      packer.realms().noteUsed(AccountNames.realmOf(entity));
    }
  }

  private static boolean isAccount(String entity) {
    return entity.startsWith("account:");
  }

  /** A name that no link could have is passed over, for it should not cost the record its links. */
  private @Nullable LinkFieldBuffer sensorOf(String name) {
    try {
      return EntityNameNormalizer.isBlank(name) ? null : sensor.set(name);
    } catch (BadRecordException _) {
      return null;
    }
  }
}
