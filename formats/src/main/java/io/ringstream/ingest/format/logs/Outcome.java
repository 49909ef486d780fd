package io.ringstream.ingest.format.logs;

/** Whether what a record describes took place. */
public enum Outcome {
  SUCCEEDED,
  FAILED_LOGON,
  BLOCKED
}
