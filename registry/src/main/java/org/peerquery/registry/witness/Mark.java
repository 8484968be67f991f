package org.peerquery.registry.witness;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import java.util.Set;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.LogPosition;

/**
 * A lower bound on a voter's disk: its term, the highest position of its log, and its witnesses.
 */
record Mark(int term, LogPosition position, WitnessPolicy policy) {
  static final Mark NONE = new Mark(0, LogPosition.NONE, WitnessPolicy.createInitial(0));

  static Mark decodeMark(ByteString payload) {
    WitnessProto.Mark mark = parseMessage(WitnessProto.Mark.parser(), payload);
    return new Mark(
        checkUnsigned(mark.getTerm()),
        LogPosition.fromProto(mark.getPosition()),
        new WitnessPolicy(
            mark.getIncarnation(),
            mark.getEpoch(),
            Set.copyOf(convertAll(mark.getGroupsList(), WitnessGroup::fromProto))));
  }

  ByteString encodeMark() {
    return WitnessProto.Mark.newBuilder()
        .setTerm(term)
        .setPosition(position.toProto())
        .setIncarnation(policy.incarnation())
        .setEpoch(policy.epoch())
        .addAllGroups(convertAll(policy.groups(), WitnessGroup::toProto))
        .build()
        .toByteString();
  }

  /** Returns the least mark that covers both. */
  Mark mergeMark(Mark other) {
    return new Mark(
        Math.max(term, other.term),
        position.selectHigher(other.position),
        policy.mergePolicy(other.policy));
  }

  Mark advanceEpoch(long epochCount, Set<WitnessGroup> groups) {
    return new Mark(
        term,
        position,
        new WitnessPolicy(policy.incarnation(), policy.epoch() + epochCount, groups));
  }

  boolean covers(Mark other) {
    return mergeMark(other).equals(this);
  }
}
