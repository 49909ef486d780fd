package io.ringstream.harness.workload;

/** The links of one request, in columns. {@code tags} holds a set of {@link Tag#bit}s a link. */
public record Batch(int[] src, int[] dst, long[] millis, int[] sensor, int[] tags) {

  static final String SENSOR_PREFIX = "tap-";

  public static Batch ofSize(int links) {
    return new Batch(
        new int[links], new int[links], new long[links], new int[links], new int[links]);
  }

  public int size() {
    return src.length;
  }

  public static String sensorName(int sensor) {
    return SENSOR_PREFIX + sensor;
  }
}
