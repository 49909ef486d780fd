package io.ringstream.platform.config;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** Everything that a node's file may say. To add a setting, add a row and read it in ConfigFile. */
public enum ConfigKey {
  CLUSTER("", "A name that all members share, and no other cluster."),
  ID("", "Which of the members this node is."),
  MEMBERS("", "This node and the others, each as id@host:http-port:peer-port, between commas."),
  ZONE("", "The rack or other group of machines that can fail together with this one."),
  LISTEN("", "The address to bind. By default, this node's host among the members."),
  ADMIN_TOKEN_SHA256("", "The hash of the token \"admin\". A new value replaces that token, once."),
  TLS_CERTIFICATE("", "This node's certificate, as a PEM file. It turns TLS on, for all traffic."),
  TLS_KEY("", "The certificate's private key, as a PKCS #8 PEM file."),
  TLS_CA("", "The authority that signs this cluster's nodes and nothing else, as a PEM file."),
  PLAINTEXT_BEYOND_LOOPBACK(
      "false", "Accepts that whoever is on the network can read and delete all links."),
  // Off unless it is set, because the log keeps names that a cut is meant to erase. Turn it on
  // where
  // it must be known who looked at what. For its cost, see journal/roles-and-question-log.md.
  QUESTION_LOG(
      "", "A folder of this node's own, in which it logs who asked what. By default, none."),
  QUESTION_LOG_LIMIT("1g", "About the most that this log may take. Its oldest files are deleted."),
  DATA("data", "The folder for all of this node's state, counted from this file's folder."),
  MEMORY("2g", "All that the process may hold resident: 1g or more."),
  FOREST_MEMORY("", "Lowers the forest's share of the memory, down to 4m."),
  CORES(
      "", "How many cores to spread the work over. By default, this node's share of the machine."),
  REPLACE_AFTER("2m", "How long a member may stay away before its replicas are made elsewhere."),
  SCRUB_EVERY("6h", "How often all files are read, to find damage before they are needed."),
  // With the table, a cut or mute by name takes 15 to 30% less time, and the weekly cut no less. It
  // is off because the forest then takes over twice the disk. Turn it on, on all nodes, where such
  // jobs are frequent and most links repeat a pair. See journal/table-of-pairs.md.
  FOLD_EVERY("off", "A time such as 10m keeps a table of pairs, which speeds up cuts by name."),
  DISK_LIMIT("", "The most that the data folder may take. By default, all of its disk."),
  TRUST_DISK("false", "Vouches for one start that this disk is no old copy.");

  final String fallback;
  final String meaning;

  ConfigKey(String fallback, String meaning) {
    this.fallback = fallback;
    this.meaning = meaning;
  }

  /** The setting that is spelled {@code key} in a file. */
  public static ConfigKey named(String key) {
    for (ConfigKey setting : values()) {
      if (setting.key().equals(key)) {
        return setting;
      }
    }
    String known = Arrays.stream(values()).map(ConfigKey::key).collect(Collectors.joining(", "));
    throw new StartupException(
        "There is no setting \"%s\": remove it, or use one of %s.".formatted(key, known));
  }

  public String key() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
