package io.ringstream.ingest.format;

import io.ringstream.api.Receipt.Problem;
import io.ringstream.api.Refusal;
import io.ringstream.model.PackedChunk;
import java.util.List;
import java.util.Map;

/**
 * The result of parsing a body.
 *
 * @param hash of the decompressed bytes and of the options, but not of the clock or the sender, so
 *     that a retry has the same hash on any node
 * @param skipped how many records gave no link, by reason; the reasons are a small, fixed set
 * @param firstProblems the first few unreadable records
 * @param warnings a few sentences
 * @param newRealms the realms that are still whole in the chunks; see {@link RealmNames#rename}
 */
public record ParsedBody(
    List<PackedChunk> chunks,
    int links,
    long hash,
    Map<String, Long> skipped,
    List<Problem> firstProblems,
    List<String> warnings,
    List<String> newRealms,
    LogLinks ofLogs) {
  public Refusal refusalOfFirstProblem() {
    return ParsedBodyBuilder.refusal("", firstProblems.getFirst());
  }
}
