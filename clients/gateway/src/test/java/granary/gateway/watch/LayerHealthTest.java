package granary.gateway.watch;

import static granary.gateway.watch.NodeHealth.Condition.BEHIND;
import static granary.gateway.watch.NodeHealth.Condition.DOWN;
import static granary.gateway.watch.NodeHealth.Condition.HEALTHY;
import static granary.gateway.watch.NodeHealth.Condition.LYING;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Timing;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the console says of seven orderers, and on whose word. */
class LayerHealthTest {
    private static final long DUE_HEIGHT = 100;
    private static final Verifier VERIFIER = new Verifier(genesis(), Ed25519.SCHEME);

    private final Map<NodeId, ReportedStatus> reportedStatuses = new HashMap<>();
    private final ProvenFaults provenFaults = new ProvenFaults(VERIFIER);

    @BeforeEach
    void allAreReady() {
        IntStream.range(0, 7).forEach(index -> says(index, NodeStatus.verifiedAt(DUE_HEIGHT + 3)));
    }

    @Test
    void boastOfAGreatHeightMakesNobodyElseLookBehind() {
        says(0, NodeStatus.verifiedAt(Long.MAX_VALUE));

        assertThat(conditions()).containsOnly(HEALTHY);
        assertThat(health().faultsToSpare()).isEqualTo(2);
    }

    @Test
    void eachKindOfTroubleUsesUpTheMargin() {
        says(0, NodeStatus.verifiedAt(DUE_HEIGHT - 1));
        says(1, new NodeStatus(NodeStatus.State.REFILLING, DUE_HEIGHT, "lacks old blocks"));
        reportedStatuses.remove(NodeId.ordering(2));
        assertThat(health().faultsToSpare()).isEqualTo(-1);
        assertThat(health().hasQuorum()).as("one that refills still votes").isTrue();

        says(3, new NodeStatus(NodeStatus.State.HALTED, DUE_HEIGHT, "its disk is full"));

        assertThat(conditions()).containsExactly(BEHIND, BEHIND, DOWN, DOWN, HEALTHY, HEALTHY, HEALTHY);
        assertThat(health().hasQuorum()).isFalse();
    }

    @Test
    void onlyEvidenceThatHoldsConvicts() {
        var forged =
                new Signed<>(vote(5, "other").statement(), 1, vote(5, "other").signature());

        assertThat(provenFaults.provesFaulty(new Evidence.ConflictingVotes(vote(1, "one"), forged)))
                .isFalse();
        assertThat(provenFaults.provesFaulty(new Evidence.ConflictingVotes(vote(2, "one"), vote(2, "one"))))
                .isFalse();
        assertThat(provenFaults.provesFaulty(new Evidence.ConflictingVotes(vote(5, "one"), vote(5, "other"))))
                .isTrue();

        assertThat(conditions()).containsExactly(HEALTHY, HEALTHY, HEALTHY, HEALTHY, HEALTHY, LYING, HEALTHY);
        assertThat(health().faultsToSpare()).isEqualTo(1);
    }

    private void says(int index, NodeStatus status) {
        reportedStatuses.put(NodeId.ordering(index), new ReportedStatus(status, DUE_HEIGHT));
    }

    private LayerHealth health() {
        return LayerHealth.of(VERIFIER.genesis().ordering(), reportedStatuses, provenFaults.all());
    }

    private List<NodeHealth.Condition> conditions() {
        return health().nodes().stream().map(NodeHealth::condition).toList();
    }

    private static Signed<Vote> vote(int voter, String block) {
        NodeId node = NodeId.ordering(voter);
        return new NodeIdentity(node, key(node.toString()), VERIFIER)
                .signed(Vote.toNotarize(9, HashDomain.LEAF.hash(out -> out.text(block))));
    }

    private static Genesis genesis() {

        return new Genesis(
                "watched",
                0,
                Timing.STANDARD,
                List.of(new Member("Prairie Cooperative", key("member").publicKey())),
                Stream.of(Layer.values()).map(LayerHealthTest::committee).toList(),
                new OpeningAccountsDigest(1, Hash.ZERO));
    }

    private static Committee committee(Layer layer) {
        return new Committee(
                layer,
                IntStream.range(0, 7)
                        .mapToObj(index -> new Seat(0, key(layer + ":" + index).publicKey(), "localhost", 1))
                        .toList());
    }

    private static Signer key(String name) {
        return Ed25519.SCHEME.signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), 32));
    }
}
