package granary.testbed.liar;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.Statement;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Identity;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Things that look right and are not. */
final class Forgery {
    private Forgery() {}

    /** With one bit changed. */
    static Bytes altered(Bytes bytes, RandomGenerator random) {
        if (bytes.length() == 0) {
            return Bytes.wrap(new byte[1]);
        }
        byte[] copy = bytes.array().clone();
        copy[random.nextInt(copy.length)] ^= 1;
        return Bytes.wrap(copy);
    }

    /** Another hash, and the same one for every liar. */
    static Hash altered(Hash hash) {
        return new Hash(hash.word0(), hash.word1(), hash.word2(), ~hash.word3());
    }

    /** One signature, passed off as that of many. It is well formed, so only the whole check shows it false. */
    static Signatures inEveryName(Signature signature, int names) {
        return new Signatures(IntStream.range(0, names)
                .mapToObj(name -> new Signatures.Entry(name, signature))
                .toList());
    }

    static Signatures alone(Identity identity, Statement statement) {
        return new Signatures(List.of(new Signatures.Entry(identity.self().index(), identity.sign(statement))));
    }

    /** The header of a batch that never existed. A storage node's signature on it is true, anybody else's is not. */
    static SignedHeader phantomHeader(Scene scene, long cutMillis) {
        int disperser = scene.self().index() % scene.genesis().storage().size();
        var root = new Hash(scene.random().nextLong(), 0, 0, 0);
        var header = new BatchHeader(
                disperser,
                1000,
                root,
                cutMillis,
                cutMillis + scene.genesis().timing().batchLifetimeMillis());
        return new SignedHeader(header, scene.identity().sign(SignedHeader.cut(header.id())));
    }

    static AvailabilityCertificate phantomCertificate(Scene scene, long cutMillis) {
        SignedHeader signed = phantomHeader(scene, cutMillis);
        Signature own = scene.identity()
                .sign(AvailabilityCertificate.held(signed.header().id()));
        return new AvailabilityCertificate(
                signed, inEveryName(own, scene.genesis().storage().quorum()));
    }

    /** A block for the same place in the chain. */
    static Block instead(Block block, long timeMillis, List<AvailabilityCertificate> certificates) {
        BlockHeader was = block.header();
        Hash payload =
                Block.after(was, was.view(), timeMillis, certificates).header().payload();
        return new Block(
                new BlockHeader(was.view(), was.height(), was.parentView(), was.parent(), timeMillis, payload),
                certificates);
    }

    static Proposal proposal(Identity leader, Block block) {
        return new Proposal(block, leader.signed(Vote.toNotarize(block.header().view(), block.digest())));
    }
}
