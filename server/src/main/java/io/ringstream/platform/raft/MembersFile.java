package io.ringstream.platform.raft;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/**
 * The file in which Ratis keeps the last entry that changed a log's members. Ratis gives it no
 * checksum, so this adds one as a protobuf field that Ratis and earlier releases pass over.
 *
 * <pre>
 * LogEntryProto | field 2047, fixed32: CRC32C of that entry
 * </pre>
 */
final class MembersFile {
  private static final int CHECKSUM_FIELD = 2047;

  private MembersFile() {}

  /** Of a file that Ratis itself has written, only the form can be verified. */
  static LogEntryProto read(Path file) throws IOException {
    LogEntryProto stored;
    try {
      stored = LogEntryProto.parseFrom(Files.readAllBytes(file));
    } catch (InvalidProtocolBufferException _) {
      stored = LogEntryProto.getDefaultInstance();
    }
    var peers = stored.getConfigurationEntry().getPeersList();
    if (peers.isEmpty()
        || !peers.stream().allMatch(peer -> peer.getId().toStringUtf8().matches("\\d{1,10}"))) {
      throw new CorruptFileException(file, "it holds no list of members");
    }
    LogEntryProto entry =
        stored.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build();
    if (!stored.equals(entry) && !stored.equals(withChecksum(entry))) {
      throw new CorruptFileException(file, "its checksum is wrong");
    }
    return entry;
  }

  /** Its draft has another name than Ratis's, which may be written at the same time. */
  static void write(Path file, LogEntryProto entry) {
    DurableFiles.write(file, withChecksum(entry).toByteArray(), file.getFileName() + ".checked");
  }

  private static LogEntryProto withChecksum(LogEntryProto entry) {
    byte[] bytes = entry.toByteArray();
    var checksum =
        UnknownFieldSet.Field.newBuilder()
            .addFixed32(FileIo.checksum(ByteBuffer.wrap(bytes), 0, bytes.length))
            .build();
    return entry.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(CHECKSUM_FIELD, checksum).build())
        .build();
  }
}
