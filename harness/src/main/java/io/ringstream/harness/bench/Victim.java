package io.ringstream.harness.bench;

import io.ringstream.api.Status;
import io.ringstream.harness.faults.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Which node is to be killed. */
interface Victim {

  /** Empty if no node has the role just now. */
  Optional<Integer> in(Status status);

  /** Reads a node's number, or the beginning of a role's name. */
  final class Converter implements ITypeConverter<Victim> {
    @Override
    public Victim convert(String text) {
      if (text.matches("\\d+")) {
        return _ -> Optional.of(Integer.valueOf(text));
      }
      String start = text.toUpperCase(Locale.ROOT).replace('-', '_');
      List<Role> roles =
          Arrays.stream(Role.values()).filter(role -> role.name().startsWith(start)).toList();
      if (roles.size() != 1) {
        throw new TypeConversionException("give a number or one of " + List.of(Role.values()));
      }
      Role role = roles.getFirst();
      return status ->
          role.in(status).filter(node -> role != Role.BUILDER || holdsBlocks(status, node));
    }

    /** Just after a cut, the new builder holds nothing that its loss could cost. */
    private static boolean holdsBlocks(Status status, int node) {
      return new Loss(node, 0, status).itsBlocks() > 0;
    }
  }
}
