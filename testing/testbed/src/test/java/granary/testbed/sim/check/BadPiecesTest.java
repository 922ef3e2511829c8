package granary.testbed.sim.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A seat that was given back may be blamed for the bad pieces that it sent while it lied, and for no others. */
class BadPiecesTest {
    private static final long LONG_AFTER_MILLIS = 3000;

    private final Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL));
    private final SimWorld world = ledger.world();
    private final SimNode seat = world.node(NodeId.storage(1));
    private final SimNode accuser = world.node(NodeId.execution(1));

    /** Its batch has been executed, so the accuser itself ignores it. */
    private final Store sound = pieceOfASavedBatch();

    private final Store bad = new Store(
            sound.signedHeader(),
            new Piece(sound.piece().index(), Bytes.EMPTY, sound.piece().path()));

    @Test
    void forwardedBadPieceExplainsOneLateBlameByItsReceiver() {
        sayWhileLying(new Forwarded(List.of(bad)));
        world.runFor(LONG_AFTER_MILLIS);

        assertUnjust(world.node(NodeId.execution(2)), Fault.BAD_PIECE);
        assertUnjust(accuser, Fault.BAD_SIGNATURE);
        accuser.monitor().blame(seat.id(), Fault.BAD_PIECE);
        assertUnjust(accuser, Fault.BAD_PIECE);
    }

    @Test
    void forwardedFalseHeaderExplainsOneLateBlame() {
        Signature ofAnother = seat.identity().signed(Vote.toNullify(1)).signature();
        var forged = new SignedHeader(sound.signedHeader().header(), ofAnother);
        sayWhileLying(new Forwarded(List.of(new Store(forged, sound.piece()))));
        world.runFor(LONG_AFTER_MILLIS);

        accuser.monitor().blame(seat.id(), Fault.BAD_SIGNATURE);
        assertUnjust(accuser, Fault.BAD_SIGNATURE);
    }

    @Test
    void soundPieceExplainsNoBlameEvenAtOnce() {
        sayWhileLying(new Forwarded(List.of(sound)));

        assertUnjust(accuser, Fault.BAD_PIECE);
    }

    @Test
    void badPieceThatWasSentAfterTheLyingExplainsNoBlame() {
        sayWhileLying(new Forwarded(List.of(sound)));
        say(new Forwarded(List.of(bad)));

        assertUnjust(accuser, Fault.BAD_PIECE);
    }

    @Test
    void badPieceThatWasBlamedDuringTheLyingExplainsNoMore() {
        seat.markFaulty();
        say(new Forwarded(List.of(bad)));
        accuser.monitor().blame(seat.id(), Fault.BAD_PIECE);
        seat.reclaim();

        assertUnjust(accuser, Fault.BAD_PIECE);
    }

    @Test
    void badAnswerExplainsOnlyAPromptBlame() {
        sayWhileLying(new Pieces(bad.signedHeader().header().id(), List.of(bad.piece())));
        accuser.monitor().blame(seat.id(), Fault.BAD_PIECE);

        sayWhileLying(new Pieces(bad.signedHeader().header().id(), List.of(bad.piece())));
        world.runFor(LONG_AFTER_MILLIS);
        assertUnjust(accuser, Fault.BAD_PIECE);
    }

    private Store pieceOfASavedBatch() {
        var stores = new ArrayList<Store>();
        world.observe(new Observer() {
            @Override
            public void delivered(SimMessage envelope) {
                if (envelope.message() instanceof Store store) {
                    stores.add(store);
                }
            }
        });
        ledger.start().save(ledger.transfer(0, 1, 1));
        world.runFor(500);
        return stores.getFirst();
    }

    private void sayWhileLying(Message message) {
        seat.markFaulty();
        say(message);
        seat.reclaim();
    }

    private void say(Message message) {
        seat.send(accuser.id(), message);
        world.runFor(100);
    }

    private void assertUnjust(SimNode by, Fault fault) {
        assertThatThrownBy(() -> by.monitor().blame(seat.id(), fault))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("blames honest storage:1");
    }
}
