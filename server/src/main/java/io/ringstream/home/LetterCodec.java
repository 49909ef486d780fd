package io.ringstream.home;

import static java.util.Objects.requireNonNull;

import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.home.HomeMessages.RoundStep;
import io.ringstream.home.HomeMessages.TakenGrowths;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs letters and their replies. A hub passes on hundreds at a time, which as records would cost
 * it more than their contents do. Numbers are varints unless they have a width.
 *
 * <pre>
 * letter  = home | NOTHING, u8
 *           or home | CLAIM, u8 | era | watermark i64 | claims
 *           or home | BIND, u8 | era | retired | binds | count | awaited, i32 each | count | sets, i64 each | growths
 *              | the standby's binds
 * replies = failed, u8 | last node i32 | its delay | last sender i32 | its delay | for each letter: states | sets
 *           | taken offers | unless those are null: bundle | blocks
 * bytes   = 1 + their number, or 0 for null | the bytes
 * </pre>
 */
final class LetterCodec {
  private static final byte NOTHING = 0;
  private static final byte CLAIM = 1;
  private static final byte BIND = 2;

  /** More than a letter or a reply has beside its arrays. */
  private static final int FRAME_BYTES = 48;

  private LetterCodec() {}

  static byte[] encode(List<Letter> letters) {
    var out = ByteBuffer.allocate(letters.stream().mapToInt(LetterCodec::maxBytes).sum());
    for (Letter letter : letters) {
      Varints.put(out, letter.home());
      ClaimNames claim = letter.claim();
      BindNames bind = letter.bind();
      if (claim != null) {
        Varints.put(out.put(CLAIM), claim.era());
        putBytes(out.putLong(claim.watermark()), claim.claims());
      } else if (bind != null) {
        putBind(out.put(BIND), bind);
      } else {
        out.put(NOTHING);
      }
    }
    return ClaimCodec.written(out);
  }

  static List<Letter> decodeLetters(RoundStep step, byte[] bytes) {
    var letters = new ArrayList<Letter>();
    for (var in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
      int home = getInt(in);
      byte kind = in.get();
      letters.add(
          new Letter(
              home,
              kind == CLAIM
                  ? new ClaimNames(
                      step.ringEpoch(), getInt(in), in.getLong(), getBytes(in), step.attempt())
                  : null,
              kind == BIND ? getBind(step, in) : null));
    }
    return letters;
  }

  static byte[] encode(LetterReplies replies) {
    var out =
        ByteBuffer.allocate(
            FRAME_BYTES + replies.states().stream().mapToInt(LetterCodec::maxBytes).sum());
    out.put((byte) (replies.failed() ? 1 : 0));
    Varints.put(out.putInt(replies.lastNode()), replies.lateMillis());
    Varints.put(out.putInt(replies.sender().node()), replies.sender().lateMillis());
    for (NameStates reply : replies.states()) {
      putBytes(out, reply.states());
      putBytes(out, reply.sets());
      TakenGrowths taken = reply.growths();
      putBytes(out, taken == null ? null : taken.offers());
      if (taken != null) {
        putBytes(out, taken.bundle());
        Varints.put(out, taken.blocks());
      }
    }
    return ClaimCodec.written(out);
  }

  static LetterReplies decodeReplies(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    boolean failed = in.get() == 1;
    var last = new Straggler(in.getInt(), Varints.get(in));
    var sender = new Straggler(in.getInt(), Varints.get(in));
    var states = new ArrayList<NameStates>();
    while (in.hasRemaining()) {
      states.add(new NameStates(getBytes(in), getBytesOrNull(in), getTaken(in)));
    }
    return new LetterReplies(failed, states, last.node(), last.lateMillis(), null)
        .afterSender(sender);
  }

  private static void putBind(ByteBuffer out, BindNames bind) {
    Varints.put(out, bind.era());
    Varints.put(out, bind.retired());
    putBytes(out, bind.binds());
    Varints.put(out, bind.awaited().length);
    for (int entry : bind.awaited()) {
      out.putInt(entry);
    }
    Varints.put(out, bind.sets().length);
    for (long word : bind.sets()) {
      out.putLong(word);
    }
    putBytes(out, bind.growths());
    putBytes(out, bind.standbyBinds());
  }

  private static BindNames getBind(RoundStep step, ByteBuffer in) {
    int era = getInt(in);
    int retired = getInt(in);
    byte[] binds = getBytes(in);
    int[] awaited = new int[getInt(in)];
    for (int i = 0; i < awaited.length; i++) {
      awaited[i] = in.getInt();
    }
    long[] sets = new long[getInt(in)];
    for (int i = 0; i < sets.length; i++) {
      sets[i] = in.getLong();
    }
    return new BindNames(
        step.ringEpoch(),
        era,
        binds,
        awaited,
        sets,
        retired,
        getBytesOrNull(in),
        getBytesOrNull(in),
        step.attempt());
  }

  private static @Nullable TakenGrowths getTaken(ByteBuffer in) {
    byte[] offers = getBytesOrNull(in);
    return offers == null ? null : new TakenGrowths(offers, getBytes(in), getInt(in));
  }

  private static int maxBytes(Letter letter) {
    ClaimNames claim = letter.claim();
    BindNames bind = letter.bind();
    return FRAME_BYTES
        + (claim == null ? 0 : claim.claims().length)
        + (bind == null
            ? 0
            : bind.binds().length
                + bind.awaited().length * Integer.BYTES
                + bind.sets().length * Long.BYTES
                + lengthOf(bind.growths())
                + lengthOf(bind.standbyBinds()));
  }

  private static int maxBytes(NameStates reply) {
    TakenGrowths taken = reply.growths();
    return FRAME_BYTES
        + reply.states().length
        + lengthOf(reply.sets())
        + (taken == null ? 0 : taken.offers().length + taken.bundle().length);
  }

  private static int lengthOf(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  private static void putBytes(ByteBuffer out, byte @Nullable [] bytes) {
    Varints.put(out, bytes == null ? 0 : 1L + bytes.length);
    if (bytes != null) {
      out.put(bytes);
    }
  }

  private static byte[] getBytes(ByteBuffer in) {
    return requireNonNull(getBytesOrNull(in));
  }

  private static byte @Nullable [] getBytesOrNull(ByteBuffer in) {
    int code = getInt(in);
    if (code == 0) {
      return null;
    }
    byte[] bytes = new byte[code - 1];
    in.get(bytes);
    return bytes;
  }

  private static int getInt(ByteBuffer in) {
    return (int) Varints.get(in);
  }
}
