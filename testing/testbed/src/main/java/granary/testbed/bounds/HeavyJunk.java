package granary.testbed.bounds;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Genesis;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.port.Network;
import granary.protocol.register.Catalogue;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.AssetId;
import java.util.Collections;
import java.util.List;

/** Makes false blocks and replies that take over six times their size once they are decoded. */
final class HeavyJunk {
    /** A name above 127 is not among the boxed numbers that Java shares. */
    private static final int NAME = 200;

    private static final CommitteeSignatures SIGNATURE =
            new CommitteeSignatures(List.of(new CommitteeSignatures.Entry(0, Signature.of(new byte[64]))));

    private static final ProvenRecords CATALOGUES = new ProvenRecords(
            LeafRange.of(0),
            Collections.nCopies(
                    950,
                    new RegisterLeaf(
                            new RecordKey.OfBook(0),
                            new Catalogue(0, Collections.nCopies(Catalogue.MAX_ASSETS, new AssetId(0, "A"))))),
            MerklePath.EMPTY);

    private HeavyJunk() {}

    /** Returns a certificate of at most this many bytes. */
    static AvailabilityCertificate certificate(int bytes) {
        int emptyBytes = withGroups(0).bytes();
        return withGroups((bytes - emptyBytes) / (withGroups(1).bytes() - emptyBytes));
    }

    /** Returns a whole frame of blocks, which are news to a follower at any height. */
    static Blocks blocks(Genesis genesis) {
        AvailabilityCertificate heavy = certificate(Network.MAX_MESSAGE_BYTES - 4096);
        var far = new BlockHeader(1, 1L << 40, 0, Hash.ZERO, 1, Hash.ZERO);
        List<Block> blocks = List.of(
                Block.after(BlockHeader.first(genesis), 1, 1, AvailabilityCertificate.EMPTY, Reservations.FULL),
                Block.after(far, 2, 2, heavy, Reservations.FULL));
        return new Blocks(
                new ChainSegment(blocks, List.of(), new VoteCertificate(Vote.toFinalize(1, Hash.ZERO), SIGNATURE)));
    }

    /** Returns a whole frame of catalogues, under a seal that nobody has signed. */
    static Found found(long request) {
        var state = new StateSummary(1, Hash.ZERO, Hash.ZERO);
        var seal = new Seal(
                new Attestation(1, Hash.ZERO, 0, state.root(), Hash.ZERO),
                SIGNATURE,
                new VoteCertificate(Vote.toFinalize(1, Hash.ZERO), SIGNATURE),
                state);
        return new Found(request, seal, CATALOGUES);
    }

    private static AvailabilityCertificate withGroups(int groups) {
        var group = new Group(Collections.nCopies(Acknowledgement.MAX_BATCHES, NAME), SIGNATURE);
        return new AvailabilityCertificate(
                List.of(), Collections.nCopies(NAME + 1, Hash.ZERO), Collections.nCopies(groups, group));
    }
}
