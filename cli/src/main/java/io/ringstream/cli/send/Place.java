package io.ringstream.cli.send;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.ringstream.ingest.format.BodyFormat;
import org.jspecify.annotations.Nullable;

/**
 * How far one file of a followed log has been sent.
 *
 * @param copy all of a copy that was seen while the file could still grow, or nothing. More than
 *     that may have been sent by the time that only the copy is left.
 * @param sinceMillis every later file of the log was last modified at this time or after it
 * @param line the number of the next line
 * @param isCopy whether this is known to be the copy of an emptied log, which no writer has open
 * @param inode of the file that the writer had open, which for a copy is the log; or empty
 * @param highestName see {@link Rotations#highestName}, of the rotations before this file
 * @param previousMillis the rotation just before this file was last modified then or later
 */
record Place(
    Fingerprint sent,
    Fingerprint copy,
    long sinceMillis,
    long line,
    Context context,
    boolean isCopy,
    @JsonSetter(nulls = Nulls.AS_EMPTY) String inode,
    @JsonSetter(nulls = Nulls.AS_EMPTY) String highestName,
    long previousMillis) {
  /** A log keeps its format through rotations. Each of Zeek's files may be JSON or not. */
  record Layout(BodyFormat format, boolean json) {}

  /**
   * What is needed to read on. A file takes it over from the one before, since the writer may not
   * know of the rotation.
   *
   * @param layout null until the log has shown it
   * @param header the lines that describe the rows
   */
  record Context(@Nullable Layout layout, String header, boolean mayBeginMidLine) {
    static final Context UNKNOWN = new Context(null, "", false);
  }

  static Place atStart(long sinceMillis) {
    return atStart(sinceMillis, "", 0);
  }

  static Place atStart(long sinceMillis, String highestName, long previousMillis) {
    return new Place(
        Fingerprint.NOTHING,
        Fingerprint.NOTHING,
        sinceMillis,
        1,
        Context.UNKNOWN,
        false,
        "",
        highestName,
        previousMillis);
  }

  boolean hasSentAny() {
    return sent.length() > 0;
  }

  Place movedTo(Fingerprint nowSent, long nextLine, Context nowContext) {
    return new Place(
        nowSent,
        copy,
        sinceMillis,
        nextLine,
        nowContext,
        isCopy,
        inode,
        highestName,
        previousMillis);
  }

  Place withCopy(Fingerprint whole) {
    return new Place(
        sent, whole, sinceMillis, line, context, isCopy, inode, highestName, previousMillis);
  }

  Place inCopyOf(String logInode) {
    return new Place(
        sent, copy, sinceMillis, line, context, true, logInode, highestName, previousMillis);
  }

  Place inFile(String ownInode) {
    return isCopy
        ? this
        : new Place(
            sent, copy, sinceMillis, line, context, false, ownInode, highestName, previousMillis);
  }
}
