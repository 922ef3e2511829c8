package granary.testbed.byzantine.support;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signable;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.port.NodeIdentity;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes forged data that is well formed but not valid. */
public final class Forgery {
    private Forgery() {}

    /** With one bit changed. */
    public static Bytes altered(Bytes bytes, RandomGenerator random) {
        if (bytes.length() == 0) {
            return Bytes.wrap(new byte[1]);
        }
        byte[] copy = bytes.array().clone();
        copy[random.nextInt(copy.length)] ^= 1;
        return Bytes.wrap(copy);
    }

    /** Another hash, and the same one for every liar. */
    public static Hash altered(Hash hash) {
        return new Hash(hash.word0(), hash.word1(), hash.word2(), ~hash.word3());
    }

    /** One signature, passed off as that of many. It is well formed, so only the whole check shows it false. */
    public static CommitteeSignatures inEveryName(Signature signature, int names) {
        return new CommitteeSignatures(IntStream.range(0, names)
                .mapToObj(name -> new CommitteeSignatures.Entry(name, signature))
                .toList());
    }

    public static CommitteeSignatures alone(NodeIdentity identity, Signable statement) {
        return new CommitteeSignatures(
                List.of(new CommitteeSignatures.Entry(identity.self().index(), identity.sign(statement))));
    }

    /** Headers of batches that never existed, dealt out among the lanes, with one well formed and false signature. */
    public static List<SignedHeader> phantomHeaders(AdversaryContext context, int count, long cutMillis) {
        List<Principal> lanes = context.genesis().lanes();
        long expiryMillis = cutMillis + context.genesis().timing().batchLifetimeMillis();
        Signature signature = context.sign(SignedHeader.cut(Hash.ZERO));
        var root = new Hash(context.random().nextLong(), 0, 0, 0);
        int first = context.random().nextInt(lanes.size());
        return IntStream.range(0, count)
                .mapToObj(nth -> new BatchHeader(
                        lanes.get((first + nth) % lanes.size()), 1000 + nth, 1, root, cutMillis, expiryMillis))
                .map(header -> new SignedHeader(header, signature))
                .toList();
    }

    /** With the holder's true signature. */
    public static Acknowledged acknowledged(AdversaryContext context, List<SignedHeader> batches) {
        List<Hash> ids = batches.stream().map(signed -> signed.header().id()).toList();
        return new Acknowledged(new Acknowledgement(
                batches, context.identity().self().index(), context.sign(Acknowledgement.held(ids))));
    }

    /** The padding has long expired, so it uses up none of the holder's places at an orderer. */
    public static Acknowledged padded(AdversaryContext context, SignedHeader batch, int padding) {
        var batches = new ArrayList<>(List.of(batch));
        if (padding > 0) {
            batches.addAll(phantomHeaders(context, padding, 0));
        }
        return acknowledged(context, batches);
    }

    /** The same acknowledgements, as a certificate of these batches. Each of them must be among those that it names. */
    public static AvailabilityCertificate reordered(AvailabilityCertificate certificate, List<SignedHeader> batches) {
        List<Hash> before = certificate.table();
        List<Hash> ids = batches.stream().map(signed -> signed.header().id()).toList();
        var others = new LinkedHashSet<>(before);
        ids.forEach(others::remove);
        List<Hash> after = Stream.concat(ids.stream(), others.stream()).toList();
        return new AvailabilityCertificate(
                batches,
                List.copyOf(others),
                certificate.groups().stream()
                        .map(group -> new AvailabilityCertificate.Group(
                                group.names().stream()
                                        .map(name -> after.indexOf(before.get(name)))
                                        .toList(),
                                group.holders()))
                        .toList());
    }

    /** A block for the same place in the chain. */
    public static Block instead(
            Block block, long timeMillis, AvailabilityCertificate certificate, Reservations reservations) {
        BlockHeader was = block.header();
        Hash payload = Block.after(was, was.view(), timeMillis, certificate, reservations)
                .header()
                .payload();
        return new Block(
                new BlockHeader(was.view(), was.height(), was.parentView(), was.parent(), timeMillis, payload),
                certificate,
                reservations);
    }

    /** An opening block with the same contents, dated a millisecond later. It is valid too if no reservation is refilled meanwhile. */
    public static Block later(Block opening) {
        BlockHeader was = opening.header();
        return new Block(
                new BlockHeader(
                        was.view(), was.height(), was.parentView(), was.parent(), was.timeMillis() + 1, was.payload()),
                opening.certificate(),
                opening.reservations(),
                opening.opening());
    }

    public static Proposal proposal(NodeIdentity leader, Block block) {
        return new Proposal(block, leader.signed(Vote.toNotarize(block.header().view(), block.digest())));
    }
}
