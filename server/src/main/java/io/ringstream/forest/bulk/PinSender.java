package io.ringstream.forest.bulk;

/**
 * Sends {@link Channel#PINS}, but few for a hub. A vertex may disregard the pin of one link, so a
 * second pin is needed and a third is not.
 */
final class PinSender {
  private final TaskContext context;
  private final RecordSender sender;

  // The vertices that were pinned lately, and whether twice.
  private final long[] recent;
  private final boolean[] pinnedTwice;

  PinSender(TaskContext context) {
    this.context = context;
    sender = context.newSender(Channel.PINS);
    pinnedTwice = new boolean[context.spec.cacheEntries()];
    recent = new long[2 * pinnedTwice.length];
  }

  void sendIfNeeded(long low, long high, long link) {
    int slot = (int) low & (pinnedTwice.length - 1);
    boolean isRecent = recent[2 * slot] == low && recent[2 * slot + 1] == high;
    if (!isRecent || !pinnedTwice[slot]) {
      recent[2 * slot] = low;
      recent[2 * slot + 1] = high;
      pinnedTwice[slot] = isRecent;
      send(low, high, link);
    }
  }

  void send(long low, long high, long link) {
    sender.send(context.home(low), low, high, link);
  }
}
