package io.ringstream.harness.faults;

import java.nio.file.Path;
import java.util.List;

/** What may befall one node of a drill, for a while. */
enum Fault {
  KILL,
  POWER_LOSS,
  PAUSE,
  CUT_OFF,
  WIPE,
  OLDER_DISK;

  boolean endsTheProcess() {
    return this != PAUSE && this != CUT_OFF;
  }

  /** Returns what ends the fault. */
  Runnable begin(Drill drill, int node, Path olderDisk) {
    drill.nodes.note(this + " for node " + node);
    switch (this) {
      case KILL -> drill.nodes.kill(node);
      case POWER_LOSS -> {
        drill.nodes.kill(node);
        drill.nodes.loseUnsyncedWrites(node);
      }
      case PAUSE -> drill.nodes.pause(node);
      case CUT_OFF -> drill.network.split(List.of(node));
      case WIPE -> drill.nodes.wipe(node);
      case OLDER_DISK -> drill.nodes.swapDisk(node, olderDisk);
    }
    return switch (this) {
      case PAUSE -> () -> drill.nodes.resume(node);
      case CUT_OFF -> drill.network::heal;
      case KILL, POWER_LOSS, WIPE, OLDER_DISK -> () -> drill.nodes.restart(node);
    };
  }

  /** The same for a node that is paused. If the fault is in the network, the node runs on. */
  Runnable beginWhilePaused(Drill drill, int node, Path olderDisk) {
    Runnable end = begin(drill, node, olderDisk);
    if (this == CUT_OFF) {
      drill.nodes.resume(node);
    }
    return end;
  }
}
