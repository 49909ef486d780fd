package io.ringstream.forest.bulk;

import com.google.common.primitives.Longs;

/** The tickets that ask about one vertex: at most one from each batch of each task. */
final class TicketList {
  private long[] tickets = {};
  private int size;

  void add(long ticket) {
    tickets = Longs.ensureCapacity(tickets, size + 1, size);
    tickets[size++] = ticket;
  }

  int size() {
    return size;
  }

  long get(int index) {
    return tickets[index];
  }

  void clear() {
    size = 0;
  }
}
