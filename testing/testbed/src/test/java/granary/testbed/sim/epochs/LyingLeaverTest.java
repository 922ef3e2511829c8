package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Network;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LyingLeaverTest implements Network {
    private static final NodeId SEAT = NodeId.storage(0);

    private final Simulation ledger = Boundaries.running(1, new NetworkSize(4, 6, 4));
    private final SimWorld world = ledger.world();
    private final List<Peer> asked = new ArrayList<>();

    @Test
    void itsSuccessorIsAskedUntilTheSeatsPieceHasBeenVerified() {
        BatchCode code = world.verifier().batches().code();
        var coded = code.encode(BatchBytes.join(List.of(ledger.transfer(2, 3, 5).bytes())));
        var header = new BatchHeader(new MemberId(0), coded.batch().length(), 1, coded.root(), 0, 1000);
        var signature = world.keys().memberSigner(0).sign(world.genesis().bytesToSign(SignedHeader.cut(header.id())));
        ledger.replacing(List.of(SEAT)).enact();
        var fetcher = new PieceFetcher(
                world.verifier(), world.scriptedClient(1).host().with(this));
        fetcher.fetch(new CertifiedBatch(new SignedHeader(header, signature), List.of(0, 1, 2, 3, 4)), _ -> {});
        world.runUntil(() -> asked.contains(Guest.leaver(SEAT)));

        // Only as many pieces of an answer are read as a batch needs.
        var offer = new ArrayList<Piece>(
                Collections.nCopies(code.piecesNeeded(), coded.pieces().get(code.pieceOf(1, header.id()))));
        offer.add(coded.pieces().get(code.pieceOf(SEAT.index(), header.id())));
        fetcher.receive(Guest.leaver(SEAT), new Pieces(header.id(), offer));
        asked.clear();
        world.runFor(10_000);

        assertThat(asked).contains(SEAT);
    }

    @Override
    public void send(Peer to, Message message) {
        asked.add(to);
    }

    @Override
    public boolean isConnected(Peer peer) {
        return true;
    }

    @Override
    public boolean hasRoom(Peer peer) {
        return true;
    }
}
