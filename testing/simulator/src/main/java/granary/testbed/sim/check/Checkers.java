package granary.testbed.sim.check;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.state.Attestation;
import granary.protocol.state.Receipt;
import granary.testbed.model.ModelVersions;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;

/** Sets every checker to watch a world in which all seats are filled, and offers what they know to be true. */
public final class Checkers {
    private final OrderingCheckers ordering;
    private final OneChain chain;
    private final DispersedBatches batches;
    private final ReferenceExecution model;
    private final OrderedCertificates ordered;
    private final PackedHistory packs;
    private final PrunedHistory pruned;
    private final KeptPieces pieces;
    private final HonestRoots roots;
    private final RightAnswers answers;
    private final RightReads reads;
    private final NoticedForks forks;

    public Checkers(SimWorld world) {
        batches = new DispersedBatches(world);
        world.observe(batches);
        ordering = new OrderingCheckers(world, EnumSet.allOf(OrderingCheckers.Excuse.class));
        chain = ordering.chain;
        ordered = ordering.ordered;
        model = new ReferenceExecution(world.genesis(), world.keys().accounts());
        packs = new PackedHistory(world, chain, batches);
        pruned = new PrunedHistory(world, chain::block);
        pieces = new KeptPieces(world, ordering.disks, batches, ordered, chain, packs);
        roots = new HonestRoots(chain, model);
        answers = new RightAnswers(world::verifier, chain, model, roots);
        reads = new RightReads(world::verifier, model, roots);

        forks = new NoticedForks(world, chain);
        chain.onFinal(pieces::onFinal);
        chain.onFinal(block -> block.amendment()
                .ifPresent(enacted -> model.amend(enacted.charter().terms())));
        chain.onFinal(block -> model.run(
                block.header(),
                block.batches().stream()
                        .map(batch -> batches.transactionsOf(batch.id()))
                        .filter(batch -> batch.stream()
                                .allMatch(transaction -> ModelVersions.has(
                                        world.epoch().at(block.header().epoch()).version(), transaction.body())))
                        .flatMap(List::stream)
                        .toList()));
        List.of(
                        packs,
                        pruned,
                        pieces,
                        forks,
                        new HonestWords(),
                        new NoDataToOrderers(),
                        new ArchivedHistory(world),
                        new TruthfulReadiness(world, chain, pieces),
                        new TruthfulCompletion(chain, ordered, pieces))
                .forEach(world::observe);
    }

    public OneChain chain() {
        return chain;
    }

    public PackedHistory packs() {
        return packs;
    }

    public PrunedHistory pruned() {
        return pruned;
    }

    public NoticedForks forks() {
        return forks;
    }

    public ReferenceExecution model() {
        return model;
    }

    public RightAnswers answers() {
        return answers;
    }

    public RightReads reads() {
        return reads;
    }

    /** What the honest executors signed for this height, if any has yet. */
    public Optional<Attestation> attestationAt(long height) {
        return roots.at(height);
    }

    public List<Evidence> evidenceKeptBy(SimNode node) {
        return FairBlame.evidenceKeptBy(node);
    }

    /** The batch in which the transaction ran. */
    public CertifiedBatch batchOf(Receipt receipt) {
        return chain.block(receipt.height()).certificate().certified().stream()
                .filter(batch -> batches.transactionsOf(batch.id()).stream()
                        .anyMatch(transaction -> transaction.key().equals(receipt.key())))
                .findFirst()
                .orElseThrow();
    }

    /** Whether a storage node has synced its piece of every batch up to this height, signed for or not. */
    public boolean hasHealed(SimNode node, long height) {
        return ordered.batchesThrough(height).stream().allMatch(batch -> pieces.holds(node, batch));
    }

    /** Hands on what honest nodes say, to the checkers that hold them to it. */
    private final class HonestWords implements Observer {
        @Override
        public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
            if (from.isHonest()) {
                roots.onHonestMessage(from, message);
                answers.onHonestMessage(from, message);
            }
        }
    }
}
