package prototype;

/**
 * What design R knows about a set besides its label. Stages are numbered from 1.
 *
 * <pre>still a root after this stage u15 | the stage that made the set u15 | size u34</pre>
 */
final class SetInfo {
  private static final int SIZE_BITS = 34;
  private static final int STAGE_BITS = 15;

  private SetInfo() {}

  static long of(int stage, long size) {
    return checkedThrough((long) stage << SIZE_BITS | size, stage);
  }

  static long size(long info) {
    return info & (1L << SIZE_BITS) - 1;
  }

  static int stage(long info) {
    return (int) (info >>> SIZE_BITS) & (1 << STAGE_BITS) - 1;
  }

  static int checkedThrough(long info) {
    return (int) (info >>> SIZE_BITS + STAGE_BITS);
  }

  static long checkedThrough(long info, int stage) {
    long through = Math.max(stage, checkedThrough(info));
    return info & (1L << SIZE_BITS + STAGE_BITS) - 1 | through << SIZE_BITS + STAGE_BITS;
  }
}
