package granary.testbed.scenario.client;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.MemberId;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;

/** Gets a member's lane suspended by real executors and holders. */
final class VoidBatches {
    private VoidBatches() {}

    /** Shows the executors a malformed batch that the member has signed, and lets the holders follow up their reports. */
    static void suspendLaneOf(int member, Simulation ledger) {
        SimWorld world = ledger.world();
        // This process stands for the one that signed the batch, so that the member may be blamed.
        world.scriptedClient(member);
        BatchCode code = world.keys().verifier().batches().code();
        BatchCode.Coded coded = code.encode(BatchBytes.join(List.of(Bytes.wrap(new byte[9]))));
        long nowMillis = world.wallMillis();
        var header = new BatchHeader(
                new MemberId(member), coded.batch().length(), 1, coded.root(), nowMillis, nowMillis + 1000);
        var signed = new SignedHeader(
                header,
                world.keys().memberSigner(member).sign(world.genesis().bytesToSign(SignedHeader.cut(header.id()))));
        for (SimNode holder : ledger.storage()) {
            int index = code.pieceOf(holder.id().index(), header.id());
            if (code.isForwarded(index)) {
                var forwarded =
                        new Forwarded(List.of(new Store(signed, coded.pieces().get(index))));
                ledger.execution()
                        .forEach(executor -> world.links().inject(new SimMessage(holder, executor, forwarded)));
            }
        }
        world.runFor(1200);
    }
}
