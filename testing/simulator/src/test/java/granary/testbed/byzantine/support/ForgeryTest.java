package granary.testbed.byzantine.support;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgeryTest {
    /** One liar may have to reorder what another has forged. */
    @Test
    void aCertificateThatHasABatchTwiceIsReorderedAndItsGroupsNameWhatTheyDid() {
        CommitteeSignatures holders =
                new SimWorld(1, NetworkSize.SMALL).keys().quorum(Layer.STORAGE, SignedHeader.cut(Hash.ZERO));
        SignedHeader twice = batch(1, holders);
        SignedHeader once = batch(2, holders);
        var certificate = new AvailabilityCertificate(
                List.of(twice, twice, once), List.of(Hash.ZERO), List.of(new Group(List.of(1, 2, 3), holders)));

        AvailabilityCertificate reordered = Forgery.reordered(certificate, List.of(once, twice, twice));

        assertThat(reordered.batches()).containsExactly(once, twice, twice);
        assertThat(reordered.groups().getFirst().names())
                .map(reordered.table()::get)
                .containsExactly(twice.header().id(), once.header().id(), Hash.ZERO);
    }

    private static SignedHeader batch(int root, CommitteeSignatures holders) {
        return new SignedHeader(
                new BatchHeader(NodeId.storage(0), 1000, 1, new Hash(root, 0, 0, 0), 1, 2),
                holders.entries().getFirst().signature());
    }
}
