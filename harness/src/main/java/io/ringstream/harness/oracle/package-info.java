/**
 * Holds a history against each promise of the contract. It shares no code and no idea with the
 * server: it makes the acknowledged batches again, and puts them through one plain union-find. One
 * thread calls it, and it borrows the common pool to make batches.
 */
package io.ringstream.harness.oracle;
