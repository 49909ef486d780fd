package io.ringstream.ingest.format;

/** Why a record gave no link. Replies and metrics spell these in lower case. */
enum SkipReason {
  UNREADABLE,
  /** It is no connection, DNS question, TLS or HTTP record, logon or alert. */
  OTHER_KIND,
  NO_ADDRESS,
  NO_NAME,
  NO_ACCOUNT,
  /** The logon failed, or the record does not say that it succeeded. */
  FAILED_LOGON,
  /** The question has a record of its own, which gives the link. */
  DNS_ANSWER
}
