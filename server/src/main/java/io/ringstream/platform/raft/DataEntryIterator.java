package io.ringstream.platform.raft;

import com.google.common.collect.AbstractIterator;
import io.ringstream.platform.raft.ReplicatedStateMachine.LoggedEntry;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the state machine's entries from a log, up to its end or the first that is unreadable. */
final class DataEntryIterator extends AbstractIterator<LoggedEntry> {
  private static final Logger LOG = LoggerFactory.getLogger(DataEntryIterator.class);

  private final RaftLog log;
  private long index;
  private @Nullable TermIndex previous;

  DataEntryIterator(RaftLog log, long firstIndex) {
    this.log = log;
    this.index = firstIndex;
  }

  @Override
  protected @Nullable LoggedEntry computeNext() {
    for (LogEntryProto logged = read(); logged != null; logged = read()) {
      ByteString entry = logged.getStateMachineLogEntry().getLogData();
      if (!entry.isEmpty() && LogEntryCodec.kindOf(entry) == LogEntryCodec.DATA) {
        return new LoggedEntry(logged.getTerm(), LogEntryCodec.dataOf(entry));
      }
    }
    return endOfData();
  }

  private @Nullable LogEntryProto read() {
    try {
      LogEntryProto entry = log.get(index++);
      // If a leader has replaced the entries so far, this one does not follow them.
      if (entry == null || (previous != null && !log.contains(previous))) {
        return null;
      }
      previous = TermIndex.valueOf(entry);
      return entry;
    } catch (IOException | RuntimeException damagedOrClosed) {
      LOG.warn("Entry {} cannot be read: {}", index - 1, damagedOrClosed.toString());
      return null;
    }
  }
}
