package io.ringstream.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Job;
import io.ringstream.metadata.ArchiveLog.Entry;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * This node's archive on disk of the settled jobs and of the audit log. The controller forgets both
 * once enough nodes have them on disk. Reads throw {@code RpcException} if they meet a damaged
 * file.
 */
public final class JobAndAuditArchive {
  public static final String INCOMPLETE =
      "This node is still copying the archive of jobs. Ask again, or ask another node.";

  private static final int CACHED_TAGGING_BYTES = 2 << 20;
  private static final int KIND_BITS = 2;
  private static final long KIND_MASK = (1 << KIND_BITS) - 1;

  private final ArchiveLog jobs;
  private final ArchiveLog audit;
  private final Cache<Integer, Optional<JobRecord>> taggings =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_TAGGING_BYTES)
          .<Integer, Optional<JobRecord>>weigher(
              (_, job) -> 100 + job.map(JobRecord::bytes).orElse(0))
          .build();

  /**
   * The result of looking an id up in a node's archive.
   *
   * @param through how many of the first jobs it has searched
   * @param newest the last of them with that id; for a mute, that may be its unmute
   */
  public record Lookup(long through, @Nullable JobRecord newest) {
    public static final Lookup NOTHING = new Lookup(0, null);
  }

  @StoredFormat
  record StoredJob(@JsonProperty("order") JobRecord job) {}

  @StoredFormat
  record StoredAuditEntry(AuditEntry entry) {}

  public JobAndAuditArchive(Path folder) {
    this.jobs = new ArchiveLog(folder.resolve("orders"));
    this.audit = new ArchiveLog(folder.resolve("audit"));
  }

  public static Entry entry(JobRecord job) {
    return new Entry(
        job.number(), key(job.kind(), job.spec().id()), CborCodec.encode(new StoredJob(job)));
  }

  public static Entry entry(AuditEntry entry) {
    return new Entry(entry.number(), 0, CborCodec.encode(new StoredAuditEntry(entry)));
  }

  public ArchiveLog jobs() {
    return jobs;
  }

  public ArchiveLog audit() {
    return audit;
  }

  /** The lookup of an id that no job here has, which reads no file. */
  public Optional<Lookup> lookUpIfAbsent(Job.Kind kind, String id) {
    long through = jobs.last();
    long wanted = key(kind, id);
    return jobs.has(key -> key == wanted)
        ? Optional.empty()
        : Optional.of(new Lookup(Math.min(through, jobs.last()), null));
  }

  public Lookup lookUp(Job.Kind kind, String id) {
    long through = jobs.last();
    long wanted = key(kind, id);
    JobRecord newest =
        decodeJobs(jobs.newest(key -> key == wanted, through, Long.MAX_VALUE)).reversed().stream()
            .filter(job -> job.spec().id().equals(id))
            .findFirst()
            .orElse(null);
    // Damage that another thread found meanwhile may have shortened the log.
    return new Lookup(Math.min(through, jobs.last()), newest);
  }

  /** The last jobs of that kind among the first {@code through}, oldest first. */
  public List<JobRecord> newest(Job.Kind kind, int through, long bytes) {
    long wanted = key(kind, "") & KIND_MASK;
    return decodeJobs(jobs.newest(key -> (key & KIND_MASK) == wanted, through, bytes));
  }

  public List<JobRecord> jobsAfter(int number, long bytes) {
    return decodeJobs(jobs.after(number, bytes));
  }

  /**
   * The taggings numbered above {@code after}, up to {@code through}. It throws if this node has
   * yet to copy those jobs.
   */
  public List<JobRecord> taggings(int after, int through) {
    long wanted = key(Job.Kind.TAGGING, "") & KIND_MASK;
    return jobs.numbers(key -> (key & KIND_MASK) == wanted, after, through)
        .mapToObj(number -> taggings.asMap().computeIfAbsent((int) number, this::readTagging))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<JobRecord> readTagging(int number) {
    List<Entry> from = jobs.after(number - 1L, 1);
    if (from.isEmpty()) {
      throw RpcException.declined(INCOMPLETE);
    }
    return Optional.of(decodeJobs(from.subList(0, 1)).getFirst())
        .filter(job -> job.kind() == Job.Kind.TAGGING);
  }

  public List<AuditEntry> auditAfter(long number, long bytes) {
    return audit.after(number, bytes).stream()
        .map(entry -> CborCodec.decodeStored(entry.bytes(), StoredAuditEntry.class).entry())
        .toList();
  }

  public void scrub() {
    jobs.scrub();
    audit.scrub();
  }

  /** Keys are stored, so neither the hash nor these codes may change. */
  private static long key(Job.Kind kind, String id) {
    int code =
        switch (kind) {
          case CUT -> 0;
          case TAGGING -> 1;
          case MUTE, UNMUTE -> 2;
        };
    return Hashing.komihash5_0().hashCharsToLong(id) << KIND_BITS | code;
  }

  private static List<JobRecord> decodeJobs(List<Entry> entries) {
    return entries.stream()
        .map(entry -> CborCodec.decodeStored(entry.bytes(), StoredJob.class).job())
        .toList();
  }
}
