package io.ringstream.predicate.eval;

import io.ringstream.model.Chunk;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.RowCursor;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Runs a formula over a chunk a column at a time. Each operand of {@code &&} and {@code ||} sees
 * only the rows still in doubt, and a part of the formula that reads just one dictionary column is
 * worked out once for each word.
 */
interface VectorEvaluator {
  /** Returns a new set of those {@code rows} for which the formula is true. */
  BitSet select(Chunk chunk, BitSet rows);

  static VectorEvaluator of(Formula formula) {
    Set<LinkColumn> columns = LinkColumn.readBy(formula);
    if (columns.size() == 1 && !columns.contains(LinkColumn.TIME)) {
      return byWord(columns.iterator().next(), RowEvaluator.of(formula));
    }
    return switch (formula) {
      case Formula.Before before -> before(Chunk::timeMillis, before.millis());
      case Formula.ReceivedBefore before -> before(Chunk::receivedMillis, before.millis());
      case Formula.Not not -> not(of(not.operand()));
      case Formula.And and -> all(and.operands().stream().map(VectorEvaluator::of).toList());
      case Formula.Or or -> not(all(or.operands().stream().map(each -> not(of(each))).toList()));
      case Formula.Xor xor -> xor(of(xor.left()), of(xor.right()));
      case Formula.Choice choice ->
          choice(of(choice.condition()), of(choice.then()), of(choice.otherwise()));
      default -> byRow(RowEvaluator.of(formula));
    };
  }

  private static VectorEvaluator not(VectorEvaluator operand) {
    return (chunk, rows) -> without(rows, operand.select(chunk, rows));
  }

  private static VectorEvaluator all(List<VectorEvaluator> operands) {
    return (chunk, rows) -> {
      BitSet left = (BitSet) rows.clone();
      for (int i = 0; i < operands.size() && !left.isEmpty(); i++) {
        left = operands.get(i).select(chunk, left);
      }
      return left;
    };
  }

  private static VectorEvaluator xor(VectorEvaluator left, VectorEvaluator right) {
    return (chunk, rows) -> {
      BitSet selected = left.select(chunk, rows);
      selected.xor(right.select(chunk, rows));
      return selected;
    };
  }

  private static VectorEvaluator choice(
      VectorEvaluator condition, VectorEvaluator then, VectorEvaluator otherwise) {
    return (chunk, rows) -> {
      BitSet chosen = condition.select(chunk, rows);
      BitSet selected = then.select(chunk, chosen);
      selected.or(otherwise.select(chunk, without(rows, chosen)));
      return selected;
    };
  }

  private static BitSet without(BitSet rows, BitSet excluded) {
    BitSet rest = (BitSet) rows.clone();
    rest.andNot(excluded);
    return rest;
  }

  private static VectorEvaluator before(Function<Chunk, long[]> column, long millis) {
    return (chunk, rows) -> {
      long[] times = column.apply(chunk);
      long[] masks = rows.toLongArray();
      for (int i = 0; i < masks.length; i++) {
        long earlier = 0;
        int end = Math.min(times.length, (i + 1) * Long.SIZE);
        for (int row = i * Long.SIZE; row < end; row++) {
          // The difference's sign bit, because times come in no order that a branch could predict.
          earlier |= ((times[row] - millis) >>> 63) << row;
        }
        masks[i] &= earlier;
      }
      return BitSet.valueOf(masks);
    };
  }

  private static VectorEvaluator byRow(Predicate<RowCursor> test) {
    return (chunk, rows) -> {
      var row = new RowCursor(chunk);
      var selected = new BitSet(chunk.size());
      for (row.index = rows.nextSetBit(0);
          row.index >= 0;
          row.index = rows.nextSetBit(row.index + 1)) {
        if (test.test(row)) {
          selected.set(row.index);
        }
      }
      return selected;
    };
  }

  private static VectorEvaluator byWord(LinkColumn column, Predicate<RowCursor> test) {
    return (chunk, rows) ->
        switch (column) {
          case SRC -> selectByWord(chunk, rows, chunk.src(), chunk.names().size(), test);
          case DST -> selectByWord(chunk, rows, chunk.dst(), chunk.names().size(), test);
          case SENSOR -> selectByWord(chunk, rows, chunk.sensor(), chunk.sensors().size(), test);
          case KIND -> selectByWord(chunk, rows, chunk.kind(), chunk.kinds().size(), test);
          case SENDER -> selectByWord(chunk, rows, chunk.sender(), chunk.senders().size(), test);
          case TAGS -> selectByWord(chunk, rows, chunk.tagSet(), chunk.tagSets().size(), test);
          case TIME -> throw new IllegalArgumentException("Times have no dictionary");
        };
  }

  private static BitSet selectByWord(
      Chunk chunk, BitSet rows, int[] words, int dictionarySize, Predicate<RowCursor> test) {
    var row = new RowCursor(chunk);
    // 0 until a row with the word has been tested, then 1 if it passed and -1 if not.
    byte[] outcomes = new byte[dictionarySize];
    long[] masks = rows.toLongArray();
    for (int i = 0; i < masks.length; i++) {
      long failed = 0;
      for (long rest = masks[i]; rest != 0; rest &= rest - 1) {
        int index = i * Long.SIZE + Long.numberOfTrailingZeros(rest);
        int word = words[index];
        if (outcomes[word] == 0) {
          row.index = index;
          outcomes[word] = (byte) (test.test(row) ? 1 : -1);
        }
        failed |= ((long) outcomes[word] >>> 63) << index;
      }
      masks[i] &= ~failed;
    }
    return BitSet.valueOf(masks);
  }
}
