package io.ringstream.control;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Roll;
import io.ringstream.config.Member;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides who is a member. That is all it takes: the other stewards then move copies and stages off
 * whoever is draining, and onto whoever is new.
 */
final class MemberSteward {
  private static final Logger LOG = LoggerFactory.getLogger(MemberSteward.class);

  private final Roster roster;

  MemberSteward(Roster roster) {
    this.roster = roster;
  }

  /** Makes it a worker, at the address that it gives for itself. So no address is typed twice. */
  void admit(Draft draft, int id) {
    Plan plan = draft.plan();
    if (plan.removed().contains(id)) {
      throw conflict(
          "Node {} was removed, and an id is never used twice: give it a new id and an empty folder.",
          id);
    }
    Member member =
        roster
            .announced(id)
            .or(() -> plan.member(id))
            .orElseThrow(
                () ->
                    Refusal.unavailable(
                        "Node %d has not been in touch: start it, with some members in its settings."
                            .formatted(id)));
    if (plan.members().contains(member) && !plan.draining().contains(id)) {
      return;
    }
    LOG.info("Node {} is a member, at {}", id, member.address());
    List<Member> members =
        Stream.concat(without(plan, id).stream(), Stream.of(member))
            .sorted(Comparator.comparingInt(Member::id))
            .toList();
    draft.revise(plan.withMembers(members, drainingWithout(plan, id)));
  }

  void drain(Draft draft, int id) {
    Plan plan = draft.plan();
    requireMember(plan, id);
    if (!plan.draining().contains(id)) {
      Plan next =
          plan.withMembers(
              plan.members(), Stream.concat(plan.draining().stream(), Stream.of(id)).toList());
      requireRoom(next, id);
      LOG.info("Node {} is draining", id);
      draft.revise(next);
    }
  }

  void remove(Draft draft, int id) {
    Plan plan = draft.plan();
    if (plan.removed().contains(id)) {
      return;
    }
    requireMember(plan, id);
    if (holds(plan, id) > 0) {
      throw conflict("Node {} still holds copies: drain it first, and wait until it is empty.", id);
    }
    Plan next = plan.withMembers(without(plan, id), drainingWithout(plan, id));
    if (!plan.draining().contains(id)) {
      requireRoom(next, id);
    }
    LOG.info("Node {} is removed", id);
    draft.revise(next);
  }

  Roll roll(Plan plan) {
    Stream<Roll.Node> members =
        plan.members().stream()
            .map(
                member ->
                    new Roll.Node(
                        member.id(),
                        member.address(),
                        plan.draining().contains(member.id())
                            ? Roll.State.DRAINING
                            : Roll.State.WORKING,
                        // A node that has only just been added has yet to be heard as a member.
                        roster.isUp(member.id()) || roster.announced(member.id()).isPresent(),
                        holds(plan, member.id())));
    Stream<Roll.Node> waiting =
        roster.announced().stream()
            .filter(node -> plan.member(node.id()).isEmpty() && !plan.removed().contains(node.id()))
            .map(node -> new Roll.Node(node.id(), node.address(), Roll.State.WAITING, true, 0));
    return new Roll(Stream.concat(members, waiting).toList());
  }

  private void requireRoom(Plan without, int id) {
    if (without.workers().size() < Plan.COPIES) {
      throw conflict(
          "Without node {} there would be too few nodes for three copies: add one first.", id);
    }
    for (Generation generation : without.generations()) {
      if (generation.ring().stages().size() > without.maxStages()) {
        throw Refusal.unavailable(
            "The ring is too long just now to do without node " + id + ": ask again in a moment.");
      }
    }
    if (without.workers().stream()
        .anyMatch(node -> roster.vitals(node).filter(its -> its.disk().full()).isPresent())) {
      throw conflict(
          "A full disk could not take copies from node {}: free some space or order a cut first.",
          id);
    }
  }

  private static int holds(Plan plan, int id) {
    Stream<List<Integer>> logs =
        plan.groups().stream().map(group -> plan.placement(group).holders());
    Stream<List<Integer>> forest =
        plan.generations().stream()
            .flatMap(
                generation ->
                    Stream.concat(
                        generation.ring().posts().stream().map(Post::holders),
                        generation.directory().partitions().stream()));
    return (int) Stream.concat(logs, forest).filter(holders -> holders.contains(id)).count();
  }

  private static void requireMember(Plan plan, int id) {
    if (plan.member(id).isEmpty()) {
      throw new Refusal(Code.NOT_FOUND, "Node " + id + " is not a member.");
    }
  }

  private static List<Member> without(Plan plan, int id) {
    return plan.members().stream().filter(member -> member.id() != id).toList();
  }

  private static List<Integer> drainingWithout(Plan plan, int id) {
    return plan.draining().stream().filter(node -> node != id).toList();
  }

  private static Refusal conflict(String sentence, int id) {
    return new Refusal(Code.CONFLICT, sentence.replace("{}", Integer.toString(id)));
  }
}
