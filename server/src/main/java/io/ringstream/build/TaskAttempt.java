package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.BuildMessages.RunningTask;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.forest.bulk.CorruptScratchException;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.platform.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a task, which runs in short turns of the build loop. It waits for input and for
 * room on the disk for as long as it takes: only the controller gives up on it.
 */
final class TaskAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(TaskAttempt.class);
  private static final long TURN_MILLIS = 4;
  private static final int MAX_SLICES_PER_TURN = 16;
  private static final long RETRY_MILLIS = 50;

  private final RunTask request;
  private final EventLoop loop;
  private final OutputStore store;
  private final OutputWriter output;
  private final Consumer<CorruptPageException> onDamage;
  private final TaskDriver driver;
  private final List<Runnable> waiters = new ArrayList<>();
  private OptionalLong stalledSinceMillis = OptionalLong.empty();
  private boolean lacksRoom;
  private boolean isScheduled;
  private boolean hasEnded;

  /** {@code newDriver} is given what to call when input arrives. */
  TaskAttempt(
      RunTask request,
      EventLoop loop,
      OutputStore store,
      OutputWriter output,
      Consumer<CorruptPageException> onDamage,
      Function<Runnable, TaskDriver> newDriver) {
    this.onDamage = onDamage;
    this.request = request;
    this.loop = loop;
    this.store = store;
    this.output = output;
    this.driver = newDriver.apply(() -> schedule(0));
    schedule(0);
  }

  TaskId id() {
    return request.id();
  }

  boolean hasEnded() {
    return hasEnded;
  }

  RunningTask status() {
    long now = loop.nowMillis();
    long stalledMillis =
        stalledSinceMillis.isPresent() ? Math.max(1, now - stalledSinceMillis.getAsLong()) : 0;
    return new RunningTask(id(), driver.read(), output.sentBytes(), stalledMillis, lacksRoom);
  }

  void relocate(List<BlockSource> sources) {
    driver.relocate(sources);
  }

  /** Runs {@code waiter} once: when the attempt ends, or after that time. */
  void await(long millis, Runnable waiter) {
    waiters.add(waiter);
    loop.after(
        millis,
        () -> {
          if (waiters.remove(waiter)) {
            waiter.run();
          }
        });
  }

  /** Ends the attempt, and deletes what it has written. */
  void abandon() {
    end();
    store.discard(id());
  }

  private void schedule(long millis) {
    if (!isScheduled) {
      isScheduled = true;
      loop.after(millis, this::takeTurn);
    }
  }

  private void takeTurn() {
    isScheduled = false;
    if (hasEnded) {
      return;
    }
    try {
      switch (advanceBriefly()) {
        case WORKED -> schedule(driver.restMillis());
        case WAITING -> stalledSinceMillis = OptionalLong.empty();
        case STALLED -> {
          stalledSinceMillis = OptionalLong.of(stalledSinceMillis.orElse(loop.nowMillis()));
          schedule(RETRY_MILLIS);
        }
        case DONE -> {
          store.add(output.finish(driver.finish(), driver.read()), request.spec());
          end();
        }
      }
    } catch (CorruptScratchException damage) {
      LOG.warn("A scratch file of {} is damaged, so the task starts again", store.folder(id()));
      abandon();
    } catch (CorruptPageException damage) {
      // Of the earlier table of pairs. Until the node has copied that again, it gets no such task.
      onDamage.accept(damage);
      abandon();
    }
  }

  private TaskDriver.Outcome advanceBriefly() {
    long untilMillis = loop.nowMillis() + TURN_MILLIS;
    for (int i = 0; i < MAX_SLICES_PER_TURN && (i == 0 || loop.nowMillis() < untilMillis); i++) {
      TaskDriver.Outcome outcome = reserveRoom() ? driver.advance() : TaskDriver.Outcome.STALLED;
      if (outcome != TaskDriver.Outcome.WORKED) {
        return outcome;
      }
      stalledSinceMillis = OptionalLong.empty();
    }
    return TaskDriver.Outcome.WORKED;
  }

  private boolean reserveRoom() {
    lacksRoom = !output.tryReserve();
    if (lacksRoom) {
      store.deleteConsumed(id().generation(), request.spec(), request.step());
    }
    return !lacksRoom;
  }

  private void end() {
    hasEnded = true;
    driver.close();
    output.close();
    waiters.forEach(loop::execute);
    waiters.clear();
  }
}
