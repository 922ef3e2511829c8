package granary.protocol.verify;

import static granary.protocol.EpochSamples.agreed;
import static granary.protocol.EpochSamples.enact;
import static granary.protocol.EpochSamples.key;
import static granary.protocol.EpochSamples.signedByFirst;
import static granary.protocol.Samples.NOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.EpochSamples;
import granary.protocol.Samples;
import granary.protocol.chain.Block;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.charter.Ready;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.CharteredObserver;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Terms;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.Origins;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What signers and voters accept, among six members who have one seat each in ordering and storage. */
class AmendmentsTest {
    private static final Genesis GENESIS = new Genesis(
            "six",
            NOW_MILLIS,
            Timing.STANDARD,
            Capacity.sharedEqually(1000, 6, 2, 6),
            IntStream.range(0, 6)
                    .mapToObj(index -> new Member("Bank " + index, key("member:" + index)))
                    .toList(),
            List.of(committee(Layer.ORDERING, 6), committee(Layer.STORAGE, 6), committee(Layer.EXECUTION, 4)),
            Samples.ACCOUNTS.pin());
    private static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);
    private static final Terms TERMS = GENESIS.terms();
    private static final NodeId SEAT = NodeId.execution(3);
    private static final Terms REPLACED = TERMS.withSeat(SEAT, new Seat(3, key("new")));

    @Test
    void nodesCapacityAndGovernanceKeysCanChange() {
        assertThat(List.of(
                        TERMS,
                        REPLACED,
                        EpochSamples.allReplaced(GENESIS),
                        TERMS.withSeat(SEAT, Seat.VACANT),
                        TERMS.withCommittee(committee(Layer.ORDERING, 4)),
                        TERMS.withCommittee(committee(Layer.EXECUTION, 6)),
                        TERMS.withCapacity(Capacity.standard(6, 6)),
                        TERMS.withMember(1, TERMS.members().get(1).withGovernanceKey(key("offline")))))
                .allSatisfy(terms -> {
                    assertThat(refusal(terms)).isEmpty();
                    assertThat(LayoutReader.decode(terms.encode(), Terms::read)).isEqualTo(terms);
                    assertThat(enact(VERIFIER, terms).epoch().terms()).isEqualTo(terms);
                });
    }

    @Test
    void aKeyStaysWhereItWasOrIsNewForEver() {
        assertThat(refusal(TERMS.withSeat(SEAT, new Seat(3, key("member:3")))))
                .startsWith("bad-key: the key of execution:3 has been used");
        assertThat(refusal(REPLACED.withSeat(NodeId.ordering(3), new Seat(3, key("new")))))
                .isEqualTo("bad-key: the key of execution:3 is used twice");
        assertThat(refusal(TERMS.withSeat(SEAT, new Seat(3, PublicKey.NONE)))).endsWith("is not a key that can sign");
        Verifier later = enact(enact(VERIFIER, REPLACED), REPLACED);
        assertThat(refusal(later, agreed(later, TERMS))).startsWith("bad-key");
    }

    @Test
    void noLayerIsLeftToOneMemberOrWithoutItsQuorum() {
        assertThat(refusal(TERMS.withSeat(SEAT, Seat.VACANT).withSeat(NodeId.execution(0), Seat.VACANT)))
                .isEqualTo(
                        "unsafe-layer: 2 of the 4 execution seats would be vacant, but that layer survives only 1 faulty");
        assertThat(refusal(TERMS.withSeat(SEAT, new Seat(0, key("new")))))
                .startsWith("unsafe-layer: Bank 0 would own 2 of the 4 execution nodes");
        assertThat(refusal(TERMS.withCommittee(committee(Layer.STORAGE, 5))))
                .startsWith("unsafe-layer: storage must keep its 6 seats");
        assertThat(refusal(Samples.VERIFIER, agreed(Samples.VERIFIER, EpochSamples.allReplaced(Samples.GENESIS))))
                .as("one member owned every seat before")
                .isEmpty();
    }

    @Test
    void otherMistakesAreNamed() {
        Member last = TERMS.members().getLast();
        assertThat(refusal(TERMS.withMembers(TERMS.members().subList(0, 5), Capacity.standard(5, 6))))
                .startsWith("bad-members: a member is dropped");
        assertThat(refusal(TERMS.withMember(5, last.withGovernanceKey(PublicKey.NONE))))
                .isEqualTo("bad-members: ordering:5 belongs to no member");
        assertThat(refusal(TERMS.withVersion(ProtocolVersions.newest() + 2))).startsWith("bad-version");
        assertThat(refusal(REPLACED.withVersion(ProtocolVersions.newest() + 1))).startsWith("bad-version");
        assertThat(refusal(TERMS.withSeat(NodeId.storage(0), Seat.VACANT))).startsWith("bad-parameters");
    }

    @Test
    void aNodeTakesAnAmendmentToTheNextVersionThoughItLacksThat() {
        assertThat(refusal(TERMS.withVersion(ProtocolVersions.newest() + 1))).isEmpty();
        assertThat(refusal(TERMS.withVersion(ProtocolVersions.newest() - 1))).startsWith("bad-version");
    }

    @Test
    void membersAndObserversCanChangeButNotPassForOthers() {
        assertThat(List.of(
                        observedBy("Auditor"),
                        admitting(TERMS, new Member("Orchard", key("new"), key("offline"))),
                        TERMS.withMember(5, new Member("Bank 5", key("new")))))
                .allSatisfy(terms -> assertThat(refusal(terms)).isEmpty());
        assertThat(List.of(
                        observedBy("bank 5"),
                        observedBy("7"),
                        observedBy("A\nB"),
                        observedBy("Bank 5 "),
                        observedBy(""),
                        admitting(TERMS, new Member("BANK 5", key("new"))),
                        admitting(TERMS, new Member("Orchard", PublicKey.NONE)),
                        TERMS.withMember(5, new Member("Bank 6", key("member:5"))),
                        TERMS.withMember(5, new Member("Bank 5", PublicKey.NONE, key("new")))))
                .allSatisfy(terms -> assertThat(refusal(terms)).startsWith("bad-members"));
        assertThat(refusal(TERMS.withMember(5, new Member("Bank 5", key("new"), key("member:5")))))
                .as("a replaced key would go on governing")
                .startsWith("bad-key");
    }

    @Test
    void thereCanBe255Members() {
        Terms full = TERMS;
        while (full.members().size() < 255) {
            full = admitting(
                    full,
                    new Member(
                            "Later " + full.members().size(),
                            key("later " + full.members().size()),
                            key("offline " + full.members().size())));
        }
        assertThat(refusal(full)).isEmpty();
        assertThat(enact(VERIFIER, full).epoch().numbering().numberOf(254, (1L << 44) - 1))
                .isLessThan(Origins.ACCOUNT_LIMIT);
        assertThat(refusal(admitting(full, new Member("Orchard", key("new")))))
                .isEqualTo("bad-members: there are more than 255 members");
    }

    private static Terms observedBy(String name) {
        return TERMS.withObservers(List.of(new CharteredObserver(name, key("new"))));
    }

    private static Terms admitting(Terms terms, Member member) {
        return terms.withMembers(
                Stream.concat(terms.members().stream(), Stream.of(member)).toList(),
                Capacity.standard(terms.members().size() + 1, 6));
    }

    @Test
    void moreThanTwoThirdsMustSignInTurnAndInTime() {
        Charter charter = agreed(VERIFIER, REPLACED).charter();
        Amendment four = signedByFirst(4, GENESIS, charter);
        Amendment last = Amendment.unsigned(charter).signedBy(GENESIS, 5, Samples.key("member:5"));

        assertThat(refusal(VERIFIER, four))
                .isEqualTo("too-few-signatures: it has 4 of the 5 members' signatures that it needs");
        assertThat(refusal(VERIFIER, four.and(last))).isEmpty();
        assertThat(four.and(last).awaited(GENESIS)).containsExactly(4);
        assertThat(refusal(VERIFIER, four.signedBy(GENESIS, 4, Samples.key("member:5"))))
                .isEqualTo("forged: the governance key of Bank 4 did not sign this charter");
        assertThat(refusal(VERIFIER, four.signedBy(GENESIS, 6, Samples.key("new"))))
                .startsWith("forged");
        assertThat(refusal(Samples.VERIFIER, four)).startsWith("other-network");
        assertThat(refusal(enact(VERIFIER, TERMS), four.and(last))).startsWith("stale");
        assertThat(VERIFIER.charters().refusal(four.and(last), charter.deadlineMillis() + 1))
                .get()
                .hasToString("stale: its deadline has passed");
    }

    @Test
    void anOpeningBlockNeedsEveryNewcomerAndEachQuorumReadyInItsMinute() {
        Block block = EpochSamples.opening(GENESIS, agreed(VERIFIER, REPLACED));
        long millis = block.header().timeMillis();
        CharterVerifier charters = VERIFIER.charters();

        assertThat(charters.proposal(block, readyExcept(block, millis + 59_999, NodeId.execution(0)))
                        .holds())
                .isTrue();
        assertThat(List.of(
                        readyExcept(block, millis, SEAT),
                        readyExcept(block, millis, NodeId.ordering(0), NodeId.ordering(1)),
                        readyExcept(block, millis - 1)))
                .allSatisfy(ready ->
                        assertThat(charters.proposal(block, ready)).isEqualTo(new Rejected<>(Fault.NOT_READY)));
        Block unsafe = EpochSamples.opening(GENESIS, agreed(VERIFIER, TERMS.withSeat(SEAT, new Seat(0, key("new")))));
        assertThat(charters.proposal(unsafe, readyExcept(unsafe, millis))).isEqualTo(new Rejected<>(Fault.BAD_CHARTER));
    }

    private static ReadySignatures readyExcept(Block block, long millis, NodeId... silent) {
        Charter charter = block.amendment().orElseThrow().charter();
        byte[] ready = GENESIS.bytesToSign(Ready.at(charter.hash(), millis));
        return ReadySignatures.of(charter.terms().seated().stream()
                .filter(node -> !List.of(silent).contains(node))
                .collect(Collectors.toMap(
                        node -> node,
                        node -> EpochSamples.signerOf(charter.terms().seat(node).key())
                                .sign(ready))));
    }

    private static String refusal(Terms terms) {
        return refusal(VERIFIER, agreed(VERIFIER, terms));
    }

    private static String refusal(Verifier verifier, Amendment amendment) {
        return verifier.charters()
                .refusal(amendment, NOW_MILLIS)
                .map(AmendmentRefusal::toString)
                .orElse("");
    }

    private static Committee committee(Layer layer, int size) {
        return new Committee(
                layer,
                IntStream.range(0, size)
                        .mapToObj(index -> new Seat(index, key(layer + ":" + index)))
                        .toList());
    }
}
