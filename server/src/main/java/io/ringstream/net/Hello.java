package io.ringstream.net;

/** The first frame in each direction. Both sides hang up unless it is what they expect. */
record Hello(int protocol, String cluster, int to) {
  static final int PROTOCOL = 1;

  Frame frame() {
    return new Frame(Frame.Kind.HELLO, 0, "", Wire.encode(this));
  }

  void require(Frame frame) {
    if (frame.kind() != Frame.Kind.HELLO || !equals(Wire.decode(frame.body(), Hello.class))) {
      throw new IllegalArgumentException(
          "it belongs to another cluster, speaks another version, or wants another node");
    }
  }
}
