package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.EntityLookup;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.ring.head.PendingQueries.Question;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.ring.protocol.RingMessages.RingResult;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.ring.protocol.TakeoverMessages.StageInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The head's messages, from their numbering to their results. Results count in the order of their
 * messages. So all that an answer has seen is in the {@link StageLogs}, and all else is here, to be
 * sent again in a new term.
 */
final class MessagesUnderway {
  private final RingSender sender;
  private final StageLogs logs;
  private final BiConsumer<Message, RingResult> onResult;
  private final TreeMap<Long, Message> messages = new TreeMap<>();
  private final Map<Long, RingResult> earlyResults = new HashMap<>();
  private ForestGeneration generation;
  private long metadataVersion;
  private long nextSequence;
  private long firstOfTerm;
  private long bytes;

  /**
   * What one ring message carries.
   *
   * @param point it has the totals of the stages that the message skips, and no statistics
   * @param sealsBefore if an era ends with it, the number of the next; otherwise 0
   */
  record Message(
      List<byte[]> bundles,
      RingCheckpoint point,
      boolean isPart,
      int sealsBefore,
      @Nullable ResumePoint resume,
      List<Question> questions,
      boolean marks) {
    static Message part(List<byte[]> bundles, RingCheckpoint point) {
      return new Message(bundles, point, true, 0, null, List.of(), false);
    }

    long bytes() {
      return bundles.stream().mapToLong(bundle -> bundle.length).sum();
    }

    /** The builder may be past their place by now, so their gateways must ask again. */
    Message withoutQuestions() {
      questions.forEach(it -> it.reply.completeExceptionally(PendingQueries.notServing()));
      return new Message(bundles, point, isPart, sealsBefore, resume, List.of(), marks);
    }
  }

  MessagesUnderway(
      RingSender sender,
      StageLogs logs,
      ForestGeneration generation,
      long metadataVersion,
      BiConsumer<Message, RingResult> onResult) {
    this.sender = sender;
    this.logs = logs;
    this.generation = generation;
    this.metadataVersion = metadataVersion;
    this.onResult = onResult;
    this.nextSequence = generation.ring().head().firstNumber();
    this.firstOfTerm = nextSequence;
  }

  int count() {
    return messages.size();
  }

  long bytes() {
    return bytes;
  }

  void update(ForestGeneration next, long version) {
    boolean isNewTerm = next.ring().term() > generation.ring().term();
    generation = next;
    metadataVersion = version;
    if (isNewTerm) {
      earlyResults.clear();
      firstOfTerm = messages.isEmpty() ? nextSequence : messages.firstKey();
      messages.replaceAll((_, message) -> message.withoutQuestions());
      messages.forEach((sequence, message) -> transmit(sequence, message, List.of()));
    }
  }

  /** A message that waits for its lookups keeps its place, because stages go by its sequence. */
  void send(Message message, CompletableFuture<List<EntityLookup>> lookups) {
    long sequence = nextSequence++;
    long term = generation.ring().term();
    messages.put(sequence, message);
    bytes += message.bytes();
    lookups.thenAccept(
        found -> {
          if (term == generation.ring().term()) {
            transmit(sequence, message, found);
          }
        });
  }

  void returned(RingResult result) {
    if (result.term() == generation.ring().term() && messages.containsKey(result.sequence())) {
      earlyResults.put(result.sequence(), result);
    }
    while (!messages.isEmpty() && earlyResults.containsKey(messages.firstKey())) {
      RingResult next = requireNonNull(earlyResults.remove(messages.firstKey()));
      Message message = messages.pollFirstEntry().getValue();
      bytes -= message.bytes();
      log(message, next);
      onResult.accept(message, next);
    }
  }

  void close() {
    messages.values().forEach(Message::withoutQuestions);
    messages.clear();
  }

  private void log(Message message, RingResult result) {
    long sequence = result.sequence();
    int builder = message.point().firstStage() + result.allStats().size() - 1;
    if (message.sealsBefore() > 0) {
      var seal = new StageInput(sequence, List.of(), false, true, false);
      logs.add(builder - 1, seal, message.resume());
    }
    List<byte[]> built = result.relabelled().isEmpty() ? message.bundles() : result.relabelled();
    var input = new StageInput(sequence, built, message.isPart(), false, message.marks());
    logs.add(builder, input, message.resume());
  }

  private void transmit(long sequence, Message message, List<EntityLookup> lookups) {
    int firstStage = message.point().firstStage();
    sender.send(
        generation.ring().assignment(firstStage).host(),
        new RingMessage(
            generation.ringEpochId(),
            metadataVersion,
            sequence,
            firstStage,
            sequence == firstOfTerm,
            message.bundles(),
            message.sealsBefore(),
            lookups,
            message.marks(),
            List.of(),
            generation.ring().term(),
            message.isPart(),
            message.resume()));
  }
}
