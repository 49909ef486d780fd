package io.ringstream.neo4j;

import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Tag;
import io.ringstream.harness.workload.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.neo4j.graphdb.GraphDatabaseService;
import org.neo4j.graphdb.Label;
import org.neo4j.graphdb.Node;
import org.neo4j.graphdb.Relationship;
import org.neo4j.graphdb.RelationshipType;
import org.neo4j.graphdb.Transaction;
import org.neo4j.graphdb.TransientFailureException;

/**
 * Saves each batch in one transaction, on all cores. Neo4j is given every advantage: no network, no
 * Cypher, one copy, and no index of names, since an array here knows the node of each entity.
 */
final class Loader {
  static final Label ENTITY = Label.label("Entity");
  static final RelationshipType LINK = RelationshipType.withName("LINK");

  /** The new entities of so many batches are saved first, so no two writers race to make one. */
  private static final int BATCHES_PER_STEP = 256;

  private static final int MAX_TRIES = 100;

  private final GraphDatabaseService database;
  private final Workload workload;
  private final BitSet known = new BitSet();
  private final long[] nodeIds;

  Loader(GraphDatabaseService database, Workload workload) {
    this.database = database;
    this.workload = workload;
    this.nodeIds = new long[workload.entities()];
  }

  void load(int firstBatch, int endBatch) {
    for (int first = firstBatch; first < endBatch; first += BATCHES_PER_STEP) {
      int end = Math.min(endBatch, first + BATCHES_PER_STEP);
      List<Batch> batches =
          IntStream.range(first, end).parallel().mapToObj(workload::batch).toList();
      List<int[]> strangers = batches.stream().map(this::strangersIn).toList();
      strangers.parallelStream().forEach(entities -> commit(it -> addEntities(it, entities)));
      batches.parallelStream().forEach(batch -> commit(it -> addLinks(it, batch)));
    }
  }

  private int[] strangersIn(Batch batch) {
    IntStream.Builder strangers = IntStream.builder();
    IntStream.concat(Arrays.stream(batch.src()), Arrays.stream(batch.dst()))
        .forEach(
            entity -> {
              if (!known.get(entity)) {
                known.set(entity);
                strangers.add(entity);
              }
            });
    return strangers.build().toArray();
  }

  @SuppressWarnings("removal") // Numbers are faster than the strings that are to replace them.
  private void addEntities(Transaction transaction, int[] entities) {
    for (int entity : entities) {
      Node node = transaction.createNode(ENTITY);
      node.setProperty("name", workload.name(entity));
      nodeIds[entity] = node.getId();
    }
  }

  @SuppressWarnings("removal")
  private void addLinks(Transaction transaction, Batch batch) {
    for (int row = 0; row < batch.size(); row++) {
      Node src = transaction.getNodeById(nodeIds[batch.src()[row]]);
      Node dst = transaction.getNodeById(nodeIds[batch.dst()[row]]);
      Relationship link = src.createRelationshipTo(dst, LINK);
      link.setProperty("time", batch.millis()[row]);
      link.setProperty("sensor", Batch.sensorName(batch.sensor()[row]));
      if (batch.tags()[row] != 0) {
        link.setProperty("tags", Tag.texts(batch.tags()[row]).toArray(String[]::new));
      }
    }
  }

  /** Writers that meet at a hub may deadlock, and Neo4j then asks one of them to try again. */
  private void commit(Consumer<Transaction> work) {
    for (int tries = 1; ; tries++) {
      try (Transaction transaction = database.beginTx()) {
        work.accept(transaction);
        transaction.commit();
        return;
      } catch (TransientFailureException e) {
        if (tries == MAX_TRIES) {
          throw e;
        }
      }
    }
  }
}
