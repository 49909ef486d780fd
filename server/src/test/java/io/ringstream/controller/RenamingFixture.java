package io.ringstream.controller;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.controller.RandomLogs.Log;
import io.ringstream.controller.protocol.IngestFileMessages.NoteSpellings;
import io.ringstream.gateway.pipeline.UsedSpellings;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.Naming;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.ingest.format.ParsedBody;
import io.ringstream.ingest.format.RealmNames;
import io.ringstream.ingest.format.field.AssetCsv;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.RealmTable;
import io.ringstream.metadata.StoredRealm;
import io.ringstream.model.Chunks;
import io.ringstream.model.Label;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A controller, and a gateway that names the links of one sensor with the real formats. */
abstract class RenamingFixture extends WatchCoordinatorFixture {
  private final BodyParser parser = new BodyParser();
  private int changes;

  /** How the sensor sends now. */
  Sender sender = new Sender("sensor", Map.of());

  /** {@code stated} is what its requests state. */
  record Sender(String token, Map<String, String> stated) {}

  ClusterMetadata metadata() {
    return rounds.state().metadata();
  }

  void change(UnaryOperator<ClusterMetadata> change) {
    decide(state -> state.revise(change.apply(state.metadata())));
  }

  void createSensor(String name, String site) {
    var token =
        new Token(
            name, Token.Role.SENSOR, name + "'s", null, "test", Instant.ofEpochMilli(nowMillis()));
    change(it -> it.withAccessTokens(it.access().tokens().with(token).withSite(name, site)));
  }

  /** Changes one input to naming, as an admin or the sensor would. It may be refused. */
  void renameAtRandom(RandomLogs logs) {
    String token = sender.token();
    String site = logs.oneOf(RandomLogs.SITES);
    String realm = logs.oneOf(RandomLogs.REALMS);
    Token known = metadata().access().tokens().named(token).orElseThrow();
    boolean mayMove =
        logs.movesFreely()
            || (sender.stated().isEmpty() && known.site().isEmpty() && known.facts().isEmpty());
    switch (logs.random().nextInt(9)) {
      case 0, 1 -> rename(withAssets(logs.assets()));
      case 2 -> {
        if (!sender.stated().containsKey(Declarations.SITE)) {
          rename(it -> it.withAccessTokens(it.access().tokens().withSite(token, site)));
        }
      }
      case 3 -> {
        var facts = Map.of(Declarations.REALM, logs.oneOf(List.of("", realm)));
        rename(it -> it.withAccessTokens(it.access().tokens().withFacts(token, facts)));
      }
      case 4 -> {
        String name = logs.oneOf(List.of("corp", "hq", realm));
        rename(it -> it.withRealms(realmsOf(it).set(realm, name).realms()));
      }
      case 5 -> rename(it -> it.withRealms(realmsOf(it).remove(realm).realms()));
      case 6 -> {
        if (!mayMove) {
          return;
        }
        sender = new Sender("sensor-" + ++changes, Map.of());
        createSensor(sender.token(), site);
        change(it -> it.withAccessTokens(it.access().tokens().without(token)));
      }
      case 7 -> {
        if (mayMove && known.site().isEmpty()) {
          state(Declarations.SITE, "branch-" + ++changes);
        }
      }
      default -> {
        if (mayMove && !sender.stated().containsKey(Declarations.REALM)) {
          state(Declarations.REALM, realm);
        }
      }
    }
  }

  void state(String fact, String value) {
    var stated = new TreeMap<>(sender.stated());
    stated.put(fact, value);
    sender = new Sender(sender.token(), stated);
  }

  void rename(UnaryOperator<ClusterMetadata> change) {
    await(watches.prepareRenaming(change)).resultNow();
    await(
        rounds.pendingRequest(
            state -> watches.renamings().revise(state, change.apply(state.metadata())), _ -> true));
  }

  static UnaryOperator<ClusterMetadata> withAssets(String csv) {
    return it -> {
      var files = new TreeMap<>(it.naming().ingestFiles());
      files.put(IngestFile.ASSETS, IngestFile.of(csv));
      return it.withIngestFiles(files);
    };
  }

  /** Sends the record as a gateway does: its spellings and realms are committed first. */
  List<Link> send(Log log, long receivedMillis) {
    ParseOptions reading = reading(log, metadata(), sender, receivedMillis);
    ParsedBody body = parse(log, reading);
    if (body == null) {
      return List.of();
    }
    var note = new NoteSpellings(UsedSpellings.of(reading, body.ofLogs()));
    decide(state -> IngestFileUpdater.note(state, note, nowMillis()));
    change(it -> it.withRealms(realmsOf(it).reserve(1, body.newRealms()).realms()));
    List<Link> links = linksOf(body, realmsOf(metadata()));
    change(it -> it.withRealms(realmsOf(it).claim(1).realms()));
    return links;
  }

  /** The links of the record under other settings, without any effect. */
  List<Link> named(Log log, ClusterMetadata settings, Sender from) {
    ParsedBody body = parse(log, reading(log, settings, from, nowMillis()));
    return body == null
        ? List.of()
        : linksOf(body, realmsOf(settings).reserve(1, body.newRealms()));
  }

  /** Null if the record is refused for a fact that nobody has stated. */
  private ParsedBody parse(Log log, ParseOptions reading) {
    try {
      return parser.read(
          new ByteArrayInputStream(log.body().getBytes(UTF_8)), null, reading, _ -> {});
    } catch (Refusal _) {
      return null;
    }
  }

  private static List<Link> linksOf(ParsedBody body, RealmTable realms) {
    ParsedBody named =
        body.newRealms().isEmpty() ? body : RealmNames.rename(body, tableOf(realms), _ -> {});
    return named.chunks().stream().flatMap(chunk -> Chunks.linksOf(chunk).stream()).toList();
  }

  private static ParseOptions reading(Log log, ClusterMetadata settings, Sender from, long millis) {
    Token token = settings.access().tokens().named(from.token()).orElseThrow();
    IngestFile assets = settings.naming().ingestFiles().get(IngestFile.ASSETS);
    var naming =
        new Naming(
            token.site(),
            token.facts(),
            tableOf(realmsOf(settings)),
            () -> assets == null ? Assets.NONE : AssetCsv.parse(assets.get()),
            settings.featureLevel());
    var stated = new TreeMap<>(from.stated());
    if (log.body().startsWith("src_user")) {
      stated.put(Declarations.COLUMNS, "src=src_user,dst=dst_host");
    }
    return new ParseOptions(
        log.format(),
        false,
        "probe",
        null,
        List.of(),
        Set.of(),
        millis,
        from.token(),
        Token.Limits.NONE,
        new Declarations(stated),
        false,
        naming);
  }

  static RealmTable realmsOf(ClusterMetadata metadata) {
    return new RealmTable(metadata.naming().realms());
  }

  private static Realm.Table tableOf(RealmTable realms) {
    return new Realm.Table(Maps.transformValues(realms.realms(), StoredRealm::realm));
  }

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    return new CompletableFuture<>();
  }
}
