package granary.protocol;

import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.NOW_MILLIS;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Terms;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Later epochs of the sample network, each an hour and a hundred blocks long, and whatever their keys can sign. */
public final class EpochSamples {
    public static final long HOUR_MILLIS = 3_600_000;

    private static final Map<PublicKey, Signer> KEYS = new ConcurrentHashMap<>();

    static {
        GENESIS.nodes().forEach(node -> key(node.toString()));
        key("member:0");
    }

    private EpochSamples() {}

    /** Returns the sample key of that name, with which this class can then sign. */
    public static PublicKey key(String name) {
        Signer signer = Samples.key(name);
        KEYS.put(signer.publicKey(), signer);
        return signer.publicKey();
    }

    public static Signer signerOf(PublicKey key) {
        return Objects.requireNonNull(KEYS.get(key));
    }

    /** Gives every seat a new key, whose name ends with the new epoch's number. */
    public static Terms allReplaced(Epoch present) {
        Terms terms = present.terms();
        for (NodeId node : terms.seated()) {
            terms = terms.withSeat(node, new Seat(terms.seat(node).member(), key(node + "@" + (present.number() + 1))));
        }
        return terms;
    }

    public static long startMillis(long epoch) {
        return NOW_MILLIS + epoch * HOUR_MILLIS;
    }

    /** Returns an amendment that all members have signed, whose deadline is a minute after its epoch is due. */
    public static Amendment agreed(Verifier present, Terms terms) {
        Epoch epoch = present.epoch();
        return signedByFirst(
                epoch.members().size(),
                epoch,
                present.charters().draft(terms, startMillis(epoch.number() + 1) + 60_000));
    }

    public static Amendment signedByFirst(int members, Epoch epoch, Charter charter) {
        Amendment amendment = Amendment.unsigned(charter);
        for (int member = 0; member < members; member++) {
            amendment = amendment.signedBy(
                    epoch, member, signerOf(epoch.members().get(member).governanceKey()));
        }
        return amendment;
    }

    public static Block opening(Epoch present, Amendment amendment) {
        return opening(present, amendment, 100 * (present.number() + 1), startMillis(present.number() + 1));
    }

    public static Block opening(Epoch present, Amendment amendment, long height, long timeMillis) {
        return Block.openingAfter(
                header(present, height - 1, timeMillis - 1), timeMillis, amendment, new Reservations(7, List.of(9)));
    }

    /** Returns a handover of any block, signed with that epoch's keys. */
    public static Handover handover(Epoch signers, Block opening) {
        return new Handover(
                opening,
                finalization(signers, opening.header()),
                signedBy(signers, Layer.EXECUTION, signers.execution().liveQuorum(), OpeningEcho.of(opening.header())));
    }

    public static Verifier enact(Verifier present, Terms terms) {
        return present.after(List.of(handover(present.epoch(), opening(present.epoch(), agreed(present, terms)))))
                .orThrow()
                .value();
    }

    public static BlockHeader header(Epoch epoch, long height, long timeMillis) {
        return new BlockHeader(
                epoch.openingView() + 8, height, epoch.openingView() + 7, Hash.ZERO, timeMillis, Hash.ZERO);
    }

    public static VoteCertificate finalization(Epoch signers, BlockHeader header) {
        Vote vote = Vote.toFinalize(signers.openingView() + (header.isOpening() ? 9 : 8), header.digest());
        return new VoteCertificate(
                vote, signedBy(signers, Layer.ORDERING, signers.ordering().quorum(), vote));
    }

    public static <S extends Signable> Signed<S> signed(Epoch epoch, NodeId node, S statement) {
        return new Signed<>(statement, node.index(), signerOf(epoch.keyOf(node)).sign(epoch.bytesToSign(statement)));
    }

    public static CommitteeSignatures signedBy(Epoch epoch, Layer layer, int count, Signable statement) {
        return new CommitteeSignatures(IntStream.range(0, count)
                .mapToObj(index -> new CommitteeSignatures.Entry(
                        index,
                        signed(epoch, new NodeId(layer, index), statement).signature()))
                .toList());
    }
}
