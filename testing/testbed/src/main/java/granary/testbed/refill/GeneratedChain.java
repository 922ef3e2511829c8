package granary.testbed.refill;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The chain of a ledger that is never idle: a block on every beat, naming a batch from each disperser. A quorum really
 * signs each finalization. The availability certificates have the true size but random signatures, which block sync
 * never checks, because the finalization vouches for them.
 */
final class GeneratedChain {
    static final long BEAT_MILLIS = 100;

    /** 120 million transfers a day. */
    private static final int TRANSFERS_PER_BLOCK = 139;

    private static final int TRANSFER_BYTES = 500;

    record Finalized(Block block, VoteCertificate finalization) {}

    private final Genesis genesis;
    private final List<Signer> orderers;
    private final SplittableRandom random = new SplittableRandom();

    private BlockHeader head;

    GeneratedChain(Genesis genesis, List<Signer> orderers) {
        this.genesis = genesis;
        this.orderers = List.copyOf(orderers);
        head = BlockHeader.first(genesis);
    }

    List<Finalized> next(int count) {
        var blocks = new ArrayList<Block>();
        while (blocks.size() < count) {
            long timeMillis = head.timeMillis() + BEAT_MILLIS;
            blocks.add(Block.after(head, head.view() + 1, timeMillis, certificate(timeMillis), Reservations.FULL));
            head = blocks.getLast().header();
        }
        return blocks.parallelStream().map(this::finalized).toList();
    }

    private Finalized finalized(Block block) {
        Vote vote = Vote.toFinalize(block.header().view(), block.digest());
        byte[] message = genesis.bytesToSign(vote);
        List<CommitteeSignatures.Entry> voters = IntStream.range(
                        0, genesis.ordering().quorum())
                .mapToObj(voter ->
                        new CommitteeSignatures.Entry(voter, orderers.get(voter).sign(message)))
                .toList();
        return new Finalized(block, new VoteCertificate(vote, new CommitteeSignatures(voters)));
    }

    private AvailabilityCertificate certificate(long cutMillis) {
        List<SignedHeader> batches = genesis.dispersers().stream()
                .map(disperser -> batch(disperser, cutMillis))
                .toList();
        List<CommitteeSignatures.Entry> holders = IntStream.range(
                        0, genesis.storage().quorum())
                .mapToObj(holder -> new CommitteeSignatures.Entry(holder, Signature.of(noise(Signature.BYTES))))
                .toList();
        var all = new AvailabilityCertificate.Group(
                IntStream.range(0, batches.size()).boxed().toList(), new CommitteeSignatures(holders));
        return new AvailabilityCertificate(batches, List.of(), List.of(all));
    }

    private SignedHeader batch(NodeId disperser, long cutMillis) {
        long expiryMillis = cutMillis + genesis.timing().batchLifetimeMillis();
        int work = TRANSFERS_PER_BLOCK / genesis.dispersers().size();
        var header = new BatchHeader(
                disperser, work * TRANSFER_BYTES, work, Hash.at(noise(Hash.BYTES), 0), cutMillis, expiryMillis);
        return new SignedHeader(header, Signature.of(noise(Signature.BYTES)));
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
