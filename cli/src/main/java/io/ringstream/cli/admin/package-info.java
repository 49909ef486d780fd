/** The commands of whoever looks after a cluster: members, backups, and checks of a disk. */
package io.ringstream.cli.admin;
