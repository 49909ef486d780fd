/** Parses security logs (Zeek, Suricata, ECS and OCSF) into events. */
package io.ringstream.ingest.format.logs;
