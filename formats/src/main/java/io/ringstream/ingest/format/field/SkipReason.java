package io.ringstream.ingest.format.field;

/** Why a record gave no link. Replies and metrics spell these in lower case. */
public enum SkipReason {
  UNREADABLE,
  /** It is no connection, DNS question, TLS or HTTP record, logon or alert. */
  OTHER_KIND,
  NO_ADDRESS,
  NO_NAME,
  NO_ACCOUNT,
  /** The logon failed, or the record does not say that it succeeded. */
  FAILED_LOGON,
  /** The question has a record of its own, which gives the link. */
  DNS_ANSWER,
  /** A firewall, proxy or policy stopped the connection or request. */
  BLOCKED,
  /** Both ends of a mapping's link are one entity. */
  SAME_ENTITY
}
