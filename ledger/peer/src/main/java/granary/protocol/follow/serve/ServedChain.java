package granary.protocol.follow.serve;

import granary.protocol.chain.BlockHeader;
import granary.protocol.port.Disk;

/** The final blocks that a node keeps, as its {@link ChainServer} reads them. */
public interface ServedChain {
    /** The highest block that the node offers. */
    BlockHeader head();

    /** The blocks up to this height can be read from the disk, except in the node's gaps. */
    long writtenHeight();

    RecentBlocks recent();

    /** Returns the blocks on the node's disk, which the argument may meter. A task may read them. */
    FinalBlocks storedOn(Disk disk);
}
