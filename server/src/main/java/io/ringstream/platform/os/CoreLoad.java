package io.ringstream.platform.os;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/**
 * Measures how busy the cores are on which this process may run, as proc_stat(5) counts it. That
 * includes what the process cannot see: other programs, the network's interrupts, and the time that
 * a virtual machine's host takes away. Threads of low priority do not count, since they give way.
 * One thread uses it.
 */
public final class CoreLoad {
  private static final String ALLOWED = "Cpus_allowed_list:";
  private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  // A line is: cpuN user nice system idle iowait irq softirq steal, and two that repeat a part.
  private static final int NICE = 2;
  private static final int IDLE = 4;
  private static final int IOWAIT = 5;
  private static final int STEAL = 8;

  private final Path proc;
  private long busyTicks;
  private long stolenTicks;
  private long allTicks;

  /** {@code stolenPercent} is the part of {@code busyPercent} that the host has taken. */
  public record Shares(int busyPercent, int stolenPercent) {
    public static final Shares NONE = new Shares(0, 0);
  }

  /** {@code proc} is the folder /proc. */
  public CoreLoad(Path proc) {
    this.proc = proc;
    sample();
  }

  /** The shares of the time since the last call, or none if the system does not say. */
  public Shares sample() {
    long busyBefore = busyTicks;
    long stolenBefore = stolenTicks;
    long allBefore = allTicks;
    try {
      count(allowedCores());
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException unknown) {
      return Shares.NONE;
    }
    long ticks = allTicks - allBefore;
    return ticks > 0
        ? new Shares(
            percent(busyTicks - busyBefore, ticks), percent(stolenTicks - stolenBefore, ticks))
        : Shares.NONE;
  }

  private static int percent(long part, long all) {
    return Math.clamp(100 * part / all, 0, 100);
  }

  private void count(BitSet cores) throws IOException {
    long busy = 0;
    long stolen = 0;
    long all = 0;
    for (String line : Files.readAllLines(proc.resolve("stat"))) {
      if (line.startsWith("cpu") && Character.isDigit(line.charAt(3))) {
        List<String> words = WORDS.splitToList(line);
        if (cores.get(Integer.parseInt(words.getFirst().substring(3)))) {
          stolen += Long.parseLong(words.get(STEAL));
          for (int column = 1; column <= STEAL; column++) {
            long ticks = Long.parseLong(words.get(column));
            all += ticks;
            busy += column == NICE || column == IDLE || column == IOWAIT ? 0 : ticks;
          }
        }
      }
    }
    busyTicks = busy;
    stolenTicks = stolen;
    allTicks = all;
  }

  /** The list looks like "0-3,8". */
  private BitSet allowedCores() throws IOException {
    var cores = new BitSet();
    for (String line : Files.readAllLines(proc.resolve("self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range :
            Splitter.on(',').trimResults().split(line.substring(ALLOWED.length()))) {
          List<String> ends = Splitter.on('-').splitToList(range);
          cores.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
      }
    }
    return cores;
  }
}
