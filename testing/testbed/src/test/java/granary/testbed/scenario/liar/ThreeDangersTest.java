package granary.testbed.scenario.liar;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.state.Attestation;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a ledger in layers has most to fear, with 31 orderers, 60 storage nodes and 13 executors. */
class ThreeDangersTest {
    private final AttackFixture fixture = AttackFixture.of(1, NetworkSize.FULL);
    private final Simulation ledger = fixture.ledger();

    @Test
    void leaderProposingADigestWithNoCertificateAForgedOneOrOneWith39SignaturesGetsNoHonestVote() {
        var badBlocks = new HashSet<Hash>();
        var signatureCounts = new TreeSet<Integer>();
        fixture.overhear(message -> {
            if (message instanceof Proposal(Block block, var _)
                    && !fixture.world()
                            .keys()
                            .verifier()
                            .storage()
                            .certificate(block.certificate())
                            .holds()) {
                badBlocks.add(block.digest());
                List<CertifiedBatch> batches = block.certificate().certified();
                // A batch that is named twice has no holders in its second place, and is not one of the three.
                if (Set.copyOf(block.batches()).size() == batches.size()) {
                    signatureCounts.add(batches.getFirst().holders().size());
                }
            }
        });
        var honestVotes = new HashSet<Hash>();
        fixture.world().observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (message instanceof Cast(var vote) && from.isHonest() && from.is(NodeId.ordering(vote.signer()))) {
                    honestVotes.add(vote.statement().block());
                }
            }
        });

        assertThat(fixture.atFullStrength(Lie.UNCERTIFIED)).hasSize(10);
        Workload members = new Workload(ledger).start(60);
        fixture.runUntil("all three proposals", () -> signatureCounts.containsAll(List.of(0, 39, 40)));
        members.finish();
        fixture.everyMemberPays();

        assertThat(honestVotes).isNotEmpty().doesNotContainAnyElementsOf(badBlocks);
        assertThat(ledger.ordering().getLast().monitor().metric("blamed.uncertified"))
                .isGreaterThanOrEqualTo(3);
    }

    @Test
    void disperserAndNineteenSignersThatWithholdLeaveABareTwentyPiecesAndThoseAreEnough() {
        List<SimNode> liars = fixture.mostOf(Layer.STORAGE);
        SimNode disperser = liars.getFirst();
        fixture.liars().begin(Lie.DISPERSER_WITHHOLD, disperser);
        liars.subList(1, 20).forEach(signer -> fixture.liars().begin(Lie.WITHHOLD, signer));
        // Healing would add pieces, and leave it in doubt whether twenty had been enough.
        fixture.world()
                .links()
                .drop(envelope ->
                        envelope.carries(PiecesAnswer.class) && envelope.to().isIn(Layer.STORAGE));
        var served = new ArrayList<Piece>();
        fixture.overhear(message -> {
            switch (message) {
                case Pieces pieces -> served.addAll(pieces.pieces());
                case StripePieces many -> served.addAll(many.pieces().values());
                case Forwarded forwarded -> forwarded.pieces().forEach(store -> served.add(store.piece()));
                default -> {}
            }
        });

        Answer.Saved saved = Stream.iterate(0, payer -> payer + 1)
                .limit(TestGenesis.ACCOUNTS - 1)
                .map(payer -> {
                    // A client that has once been let down leaves that disperser, and would never try it again here.
                    ledger.clientOf(payer).restart();
                    return ledger.save(ledger.transfer(payer, payer + 1, 5));
                })
                .filter(answer -> ledger.checkers()
                        .batchOf(answer.receipt())
                        .header()
                        .disperser()
                        .equals(disperser.id()))
                .findFirst()
                .orElseThrow();

        assertThat(ledger.signersOf(saved).filter(SimNode::isHonest)).hasSize(20);
        assertThat(served).isEmpty();
        fixture.runUntil(
                "every executor to run it",
                () -> ledger.execution().stream().allMatch(executor -> executor.height() >= saved.height()));
    }

    @Test
    void fourExecutorsSigningTheSameFalseRootDeceiveNobodyAndAreConvicted() {
        var signers = new HashMap<Attestation, Set<Integer>>();
        fixture.overhear(message -> {
            if (message instanceof Attested(var word)) {
                signers.computeIfAbsent(word.statement(), _ -> new TreeSet<>()).add(word.signer());
            }
        });
        List<NodeId> liars =
                fixture.atFullStrength(Lie.FALSE_ROOT).stream().map(SimNode::id).toList();

        Answer.Saved saved = ledger.save(ledger.transfer(0, 1, 5));
        fixture.everyMemberPays();

        Attestation falsehood = signers.keySet().stream()
                .filter(word -> word.height() == saved.height())
                .findAny()
                .orElseThrow();
        assertThat(signers.get(falsehood)).hasSize(4);
        assertThat(ledger.checkers().attestationAt(saved.height()).orElseThrow().stateRoot())
                .isNotEqualTo(falsehood.stateRoot());
        assertThat(fixture.evidenceOfHonestNodes())
                .allMatch(Evidence.FalseRoot.class::isInstance)
                .map(Evidence::accused)
                .hasSameElementsAs(liars);
        assertThat(ledger.execution().subList(4, 13)).allMatch(SimNode::isReady);
    }
}
