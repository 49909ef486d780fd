package io.ringstream.platform.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Proposes entries to the Raft log, on the leader of a group. */
final class EntryProposer {
  private final RaftServer server;
  private final RaftGroupId groupId;
  private final Executor blocking;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();

  EntryProposer(RaftServer server, RaftGroupId groupId, Executor blocking) {
    this.server = server;
    this.groupId = groupId;
    this.blocking = blocking;
  }

  /** Completes with the state machine's result, once the entry has been applied here. */
  CompletableFuture<Message> propose(ByteString entry) {
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(entry))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    // Despite its name, Ratis's asynchronous call blocks on the server's lock.
    return completedFuture(request)
        .thenComposeAsync(this::submitNow, blocking)
        .handle(EntryProposer::messageOf);
  }

  private CompletableFuture<RaftClientReply> submitNow(RaftClientRequest request) {
    try {
      // The server's own method would hand this call to yet another thread, and wait for that.
      var member = (RaftClientAsynchronousProtocol) server.getDivision(groupId);
      return member.submitClientRequestAsync(request);
    } catch (IOException failure) {
      return failedFuture(failure);
    }
  }

  /**
   * Whatever error Ratis reports, an entry that failed may be in the log, and the next leader may
   * keep it.
   */
  private static Message messageOf(@Nullable RaftClientReply reply, @Nullable Throwable failure) {
    if (reply == null || !reply.isSuccess()) {
      throw RpcException.unknown(
          "the entry was not confirmed: " + (reply == null ? failure : reply.getException()));
    }
    return reply.getMessage();
  }
}
