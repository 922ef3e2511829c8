package granary.protocol.verify;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Branch;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Handover;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies orderers' votes, quorum certificates and finalized chain segments. A single vote must be of the present epoch. A
 * certificate is judged by the committee of its own view.
 */
public final class OrderingVerifier {
    private final Epoch epoch;
    private final CommitteeVerifier ordering;

    OrderingVerifier(Epoch epoch, SignatureScheme scheme) {
        this.epoch = epoch;
        ordering = new CommitteeVerifier(epoch, epoch.ordering(), scheme);
    }

    public Verdict<Signed<Vote>> vote(Signed<Vote> vote) {
        return inPresentEpoch(ordering.signed(vote));
    }

    /** Returns a verdict on each vote, in order. They must have come from their voters' own links. */
    public List<Verdict<Signed<Vote>>> votes(List<Signed<Vote>> votes, KnownForgers forgers) {
        return ordering.each(votes, forgers).stream().map(this::inPresentEpoch).toList();
    }

    public Verdict<VoteCertificate> certificate(VoteCertificate certificate) {
        return Verified.unless(faultIn(certificate), certificate);
    }

    /** Makes a certificate once enough of the votes are this one. Each voter counts once, however often it is listed. */
    public Optional<Verified<VoteCertificate>> gather(Vote vote, Collection<Verified<Signed<Vote>>> votes) {
        return ordering.gather(vote, votes).map(voters -> new Verified<>(new VoteCertificate(vote, voters)));
    }

    public Verdict<BlockHeader> finalized(BlockHeader header, VoteCertificate finalization) {
        return Verified.unless(faultInChain(header, finalization), header);
    }

    /**
     * Checks that the segment continues the chain from {@code previous}, and is final. It does not check the blocks'
     * availability certificates.
     */
    public Verdict<ChainSegment> segment(BlockHeader previous, ChainSegment segment) {
        return segment.blocks().getFirst().header().follows(previous)
                ? segment(segment)
                : new Rejected<>(Fault.BROKEN_CHAIN);
    }

    /** Checks that the segment is a stretch of the final chain, wherever it begins. */
    public Verdict<ChainSegment> segment(ChainSegment segment) {
        var headers = new ArrayList<BlockHeader>();
        segment.blocks().forEach(block -> headers.add(block.header()));
        headers.addAll(segment.bridge());
        return isLinked(headers) ? withFinalization(segment) : new Rejected<>(Fault.BROKEN_CHAIN);
    }

    /**
     * Checks a segment that need not prove itself, because it ends on a block that the caller knows to be final. Its
     * finalization is checked too, since the caller may keep that or pass it on.
     */
    public Verdict<ChainSegment> segmentEndingOn(Hash knownFinal, ChainSegment segment) {
        return segment.last().digest().equals(knownFinal)
                        && isLinked(segment.blocks().stream().map(Block::header).toList())
                ? withFinalization(withNearestProof(segment))
                : new Rejected<>(Fault.BROKEN_CHAIN);
    }

    /** Receivers take a bridge to mean that the last block has no finalization of its own, so a needless one is removed. */
    private ChainSegment withNearestProof(ChainSegment segment) {
        BlockHeader last = segment.last();
        if (segment.finalized().equals(last)) {
            return new ChainSegment(segment.blocks(), List.of(), segment.finalization());
        }
        return epoch.ofHeight(last.height()) instanceof CharteredEpoch opened
                        && opened.handover().header().equals(last)
                ? new ChainSegment(
                        segment.blocks(), List.of(), opened.handover().finalization())
                : segment;
    }

    /** Checks that the headers, lowest first, lead up to one that the caller knows to be final. */
    public Verdict<List<BlockHeader>> ancestors(List<BlockHeader> headers, BlockHeader knownFinal) {
        return Verified.unless(
                knownFinal.follows(headers.getLast()) && isLinked(headers) ? null : Fault.BROKEN_CHAIN, headers);
    }

    public Verdict<Branch> branch(Branch branch) {
        return Verified.unless(
                isLinked(branch.headers())
                        ? faultInFinality(branch.headers().getLast(), branch.finalization())
                        : Fault.BROKEN_CHAIN,
                branch);
    }

    private Verdict<ChainSegment> withFinalization(ChainSegment segment) {
        return Verified.unless(faultInChain(segment.finalized(), segment.finalization()), segment);
    }

    /** A known handover proves its own block. Evidence against orderers never rests on that. */
    private @Nullable Fault faultInChain(BlockHeader header, VoteCertificate finalization) {
        boolean handedOver = header.isOpening()
                && epoch.knows(header.epoch())
                && header.equals(CharteredEpoch.openingOf(epoch.at(header.epoch())))
                && finalization.equals(Handover.standInFor(header));
        return handedOver ? null : faultInFinality(header, finalization);
    }

    private static boolean isLinked(List<BlockHeader> headers) {
        return IntStream.range(1, headers.size()).allMatch(i -> headers.get(i).follows(headers.get(i - 1)));
    }

    public static Verified<VoteCertificate> finalizationOf(Verified<ChainSegment> segment) {
        return new Verified<>(segment.value().finalization());
    }

    /** Orderers can finalize only blocks of their own epoch, and the opening block of the next. */
    @Nullable
    Fault faultInFinality(BlockHeader header, VoteCertificate finalization) {
        Fault fault = faultInFinality(header.digest(), finalization);
        if (fault != null) {
            return fault;
        }
        if (header.votingEpoch() != finalization.epoch()) {
            return Fault.WRONG_EPOCH;
        }
        if (header.isOpening() && epoch.knows(header.epoch())) {
            return header.equals(CharteredEpoch.openingOf(epoch.at(header.epoch()))) ? null : Fault.RIVAL_HANDOVER;
        }
        return epoch.isWithin(finalization.epoch(), header.height(), header.timeMillis()) ? null : Fault.WRONG_EPOCH;
    }

    @Nullable
    Fault faultInFinality(Hash block, VoteCertificate finalization) {
        return finalization.finalizes(block) ? faultIn(finalization) : Fault.NOT_FINALIZED;
    }

    private @Nullable Fault faultIn(VoteCertificate certificate) {
        return epoch.knows(certificate.epoch())
                ? ordering.at(certificate.epoch()).quorum(certificate.vote(), certificate.voters())
                : Fault.UNKNOWN_EPOCH;
    }

    private Verdict<Signed<Vote>> inPresentEpoch(Verdict<Signed<Vote>> verdict) {
        return verdict instanceof Verified<Signed<Vote>> vote
                        && vote.value().statement().epoch() != epoch.number()
                ? new Rejected<>(Fault.WRONG_EPOCH)
                : verdict;
    }
}
