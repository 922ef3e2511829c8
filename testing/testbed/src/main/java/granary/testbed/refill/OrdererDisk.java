package granary.testbed.refill;

import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.port.Writes;

/** Writes a synthetic chain in the form in which an orderer stores it. Nothing is checked. */
public final class OrdererDisk {
    private OrdererDisk() {}

    public static void putFinal(Writes writes, Block block, VoteCertificate finalization) {
        writes.put(OrderingTable.FINAL_BLOCKS.key(block.height()), block.encode());
        writes.put(OrderingTable.FINALIZATIONS.key(block.height()), finalization.encode());
    }

    /** The last finalization's votes are marked as pruned, or the rollback check would take them for lost votes. */
    public static void putTip(Writes writes, VoteCertificate finalization) {
        writes.put(CertificateStore.key(finalization), finalization.encode());
        OrderingTable.WATERMARK.putNumber(writes, finalization.view());
    }
}
