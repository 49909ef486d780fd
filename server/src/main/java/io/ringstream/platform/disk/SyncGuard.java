package io.ringstream.platform.disk;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds syncs in the places that the whole cluster waits for. A sync can take hundreds of
 * milliseconds, and every round is as slow as its slowest node. Such a sync fails the simulated
 * test of a calm cluster. A running node only warns of it, since it is slow and not wrong.
 */
public final class SyncGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SyncGuard.class);
  private static final String ANYWHERE = "";
  private static final ScopedValue<String> PLACE = ScopedValue.newInstance();
  private static final ScopedValue<Boolean> STRICT = ScopedValue.newInstance();

  /** It has at most one entry for each line of the program. */
  private static final Set<String> REPORTED = ConcurrentHashMap.newKeySet();

  private SyncGuard() {}

  /** Runs work that must not sync. {@code place} completes the sentence "It syncs …". */
  public static void runWithoutSyncs(String place, Runnable work) {
    ScopedValue.where(PLACE, place).run(work);
  }

  public static <T> T getWithoutSyncs(String place, Supplier<T> work) {
    return ScopedValue.where(PLACE, place).call(work::get);
  }

  /** Runs work that may sync anywhere, because it is as rare as a founding or a damaged file. */
  public static void rarely(Runnable work) {
    ScopedValue.where(PLACE, ANYWHERE).run(work);
  }

  /** Runs work in which a forbidden sync throws. */
  public static void strictly(Runnable work) {
    ScopedValue.where(STRICT, true).run(work);
  }

  static void beforeSync() {
    if (!PLACE.orElse(ANYWHERE).equals(ANYWHERE)) {
      String fault = caller() + " syncs " + PLACE.get() + ", which holds up other work";
      if (STRICT.isBound()) {
        throw new IllegalStateException(fault);
      }
      if (REPORTED.add(fault)) {
        LOG.warn(fault);
      }
    }
  }

  private static String caller() {
    String ownPackage = SyncGuard.class.getPackageName();
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> !frame.getClassName().startsWith(ownPackage))
                    .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                    .findFirst()
                    .orElseThrow());
  }
}
