package granary.ordering.scenario;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signable;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.testbed.sim.SimWorld;
import java.util.List;
import java.util.stream.IntStream;

/** Headers of batches that do not exist, and what holders would sign for them. An orderer never sees a batch. */
final class Batches {
    /** Half a megabyte. Forty of these a second are the ledger's peak load. */
    static final int WEIGHT = 977;

    private final SimWorld world;
    private long made;

    Batches(SimWorld world) {
        this.world = world;
    }

    /** In this member's own lane. */
    SignedHeader next(int member) {
        return next(new MemberId(member), WEIGHT);
    }

    SignedHeader next(int member, long cutMillis, long lifetimeMillis) {
        return next(new MemberId(member), WEIGHT, cutMillis, lifetimeMillis);
    }

    SignedHeader next(Principal lane, int weight) {
        return next(lane, weight, world.wallMillis(), world.genesis().timing().batchLifetimeMillis());
    }

    List<SignedHeader> several(int count, Principal lane, int weight) {
        return IntStream.range(0, count).mapToObj(_ -> next(lane, weight)).toList();
    }

    Acknowledged acknowledged(int holder, List<SignedHeader> batches) {
        return new Acknowledged(new Acknowledgement(
                batches, holder, world.keys().identity(NodeId.storage(holder)).sign(held(batches))));
    }

    /** A quorum's signatures on one acknowledgement of them all. */
    CommitteeSignatures holdersOf(List<SignedHeader> batches) {
        return world.keys().quorum(Layer.STORAGE, held(batches));
    }

    AvailabilityCertificate certify(List<SignedHeader> batches) {
        return batches.isEmpty() ? AvailabilityCertificate.EMPTY : withHolders(batches, holdersOf(batches));
    }

    static AvailabilityCertificate withHolders(List<SignedHeader> batches, CommitteeSignatures holders) {
        List<Integer> all = IntStream.range(0, batches.size()).boxed().toList();
        return new AvailabilityCertificate(batches, List.of(), List.of(new Group(all, holders)));
    }

    static Signable held(List<SignedHeader> batches) {
        return Acknowledgement.held(
                batches.stream().map(signed -> signed.header().id()).toList());
    }

    SignedHeader next(Principal lane, int weight, long cutMillis, long lifetimeMillis) {
        var header = new BatchHeader(lane, 1, weight, new Hash(0, 0, 0, ++made), cutMillis, cutMillis + lifetimeMillis);
        Signer signer = switch (lane) {
            case MemberId(int member) -> world.keys().memberSigner(member);
            case NodeId node -> world.keys().identity(node).signer();
        };
        return new SignedHeader(header, signer.sign(world.genesis().bytesToSign(SignedHeader.cut(header.id()))));
    }
}
