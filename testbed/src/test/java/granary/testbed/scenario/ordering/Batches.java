package granary.testbed.scenario.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.testbed.sim.World;

/** Availability certificates of batches that do not exist. An orderer cannot tell, since it never sees a batch. */
final class Batches {
    private final World world;
    private long made;

    Batches(World world) {
        this.world = world;
    }

    AvailabilityCertificate next(int disperser) {
        return next(disperser, world.wallMillis(), world.genesis().timing().batchLifetimeMillis());
    }

    AvailabilityCertificate next(int disperser, long cutMillis, long lifetimeMillis) {
        var header =
                new BatchHeader(disperser, 500_000, new Hash(0, 0, 0, ++made), cutMillis, cutMillis + lifetimeMillis);
        var signed = new SignedHeader(
                header, world.keys().identity(NodeId.storage(disperser)).sign(SignedHeader.cut(header.id())));
        return new AvailabilityCertificate(
                signed, world.keys().quorum(Layer.STORAGE, AvailabilityCertificate.held(header.id())));
    }
}
