package io.ringstream.platform.disk;

/** Room that a node keeps occupied, so that it can free some when its disk has none left. */
public interface Ballast {
  /** For a ledger that has nothing to fall back on. */
  Ballast NONE =
      new Ballast() {
        @Override
        public long bytes() {
          return 0;
        }

        @Override
        public boolean isReleased() {
          return false;
        }

        @Override
        public void release() {}
      };

  /** What {@link #release} would free. */
  long bytes();

  /** Whether it was given up for lack of room, and has not fitted again since. */
  boolean isReleased();

  void release();
}
