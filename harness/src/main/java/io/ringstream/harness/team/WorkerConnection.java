package io.ringstream.harness.team;

import static com.fasterxml.jackson.databind.SerializationFeature.FLUSH_AFTER_WRITE_VALUE;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.ringstream.api.Json;
import io.ringstream.harness.history.History.Sending;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/**
 * The connection between a worker and its coordinator. Only the lines marked so come from the
 * coordinator.
 *
 * <pre>
 * share i32 | the run's terms, UTF
 * any number of:  meetings reached i32
 *                 chief: its clock i64 | meetings that are over i32
 * -1 i32 | connections lost i64 | sendings i32 | zstd of each sending as JSON
 * </pre>
 */
final class WorkerConnection implements AutoCloseable {
  static final int REPORT_FOLLOWS = -1;
  static final Duration TIMEOUT = Duration.ofMinutes(10);

  final DataInputStream in;
  final DataOutputStream out;
  private final Socket socket;

  WorkerConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /** Ends the connection. */
  void write(Report report) throws IOException {
    out.writeInt(REPORT_FOLLOWS);
    out.writeLong(report.connectionsLost());
    out.writeInt(report.sendings().size());
    try (SequenceWriter writer =
        Json.MAPPER
            .writer()
            .without(FLUSH_AFTER_WRITE_VALUE)
            .writeValues(new ZstdOutputStream(out))) {
      writer.writeAll(report.sendings());
    }
  }

  Report readReport() throws IOException {
    long connectionsLost = in.readLong();
    int count = in.readInt();
    try (MappingIterator<Sending> reader =
        Json.MAPPER.readerFor(Sending.class).readValues(new ZstdInputStream(in))) {
      List<Sending> sendings = reader.readAll();
      if (sendings.size() != count) {
        throw new IOException("The report ends after " + sendings.size() + " of " + count);
      }
      return new Report(sendings, connectionsLost);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
