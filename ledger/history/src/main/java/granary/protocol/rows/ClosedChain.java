package granary.protocol.rows;

import static java.util.Objects.requireNonNull;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvagedBlocks;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The closed volumes of an orderer's chain or an executor's block log. A file has the blocks and their finalizations. */
public final class ClosedChain implements ClosedRows {
    public static final String KIND = "chain";

    /** Consecutive heights, both included. */
    public record Span(long first, long last) {}

    /** The layer's own record of which blocks it has. */
    public interface Owner {
        /** The blocks through this height are settled. */
        long closedHeight();

        /** Blocks later than this time must stay in the database. */
        default long keptAfterMillis() {
            return Long.MAX_VALUE;
        }

        /** Whether no gap touches these heights. */
        boolean holds(Span heights);

        Optional<Span> highestGap();

        /** Opens a gap from that height up to a block that is here, if the owner can have another. */
        void reopen(long fromHeight, BlockHeader above);

        /** The blocks of the highest gap are here from this one up. It is not the gap's lowest. */
        void linkDownTo(BlockHeader lowest);

        /** The volume is in a file from now on, though the disk shows that only later. */
        default void onFiled(long volume) {}
    }

    private final VolumeLayout layout;
    private final Volumes volumes;
    private final Disk disk;
    private final Owner owner;

    public ClosedChain(VolumeLayout layout, Disk disk, Owner owner) {
        this.layout = layout;
        this.disk = disk;
        this.owner = owner;
        volumes = layout.volumes();
    }

    /** Whoever reads the chain stops at a block that is absent, so a lost one can read the same. */
    public static VolumeLayout layout(Hash network, Volumes volumes, int blockTable, int finalizationTable) {
        return new VolumeLayout(
                KIND, labelOf(network, blockTable), List.of(blockTable, finalizationTable), volumes, true);
    }

    public static Hash labelOf(Hash network, int blockTable) {
        return HashDomain.LEAF.hash(out -> out.put(network).u8(blockTable));
    }

    @Override
    public RowLayout layout() {
        return layout;
    }

    /** A volume is checked against the block above it, which must be settled too. */
    @Override
    public long closedBelow() {
        return volumes.closedAt(Math.max(0, owner.closedHeight() - 1));
    }

    @Override
    public boolean holds(long volume) {
        return volume < closedBelow()
                && owner.holds(new Span(volumes.firstHeight(volume), volumes.lastHeight(volume) + 1));
    }

    /** Blocks below a gap may yet prove to be of another branch, so they wait until it is filled. */
    @Override
    public Predicate<Disk> dueness(long volume) {
        long lastHeight = volumes.lastHeight(volume);
        boolean belowGap =
                owner.highestGap().filter(gap -> gap.first() > lastHeight).isPresent();
        long keptAfterMillis = owner.keptAfterMillis();
        return rows -> FileCatalogue.FILED.has(rows, layout.nameOf(volume))
                || (!belowGap
                        && Optional.ofNullable(block(rows, lastHeight + 1))
                                .filter(above -> above.header().timeMillis() <= keptAfterMillis)
                                .isPresent());
    }

    @Override
    public OptionalLong nextIfNotDue(long volume) {
        return wantedFile().stream().filter(ofGap -> ofGap > volume).findFirst();
    }

    @Override
    public RowCheck check(long volume) {
        return new HashWalk(volume);
    }

    @Override
    public OptionalLong wantedFile() {
        return owner.highestGap().stream()
                .mapToLong(gap -> volumes.of(gap.last()))
                .findFirst();
    }

    /** The gap's lowest block is still fetched, so that the owner closes the gap by its usual rules. */
    @Override
    public void onAdopted(long volume) {
        owner.highestGap()
                .filter(gap -> volumes.of(gap.last()) == volume && gap.first() < gap.last())
                .map(gap -> block(disk, Math.max(gap.first() + 1, volumes.firstHeight(volume))))
                .ifPresent(lowest -> owner.linkDownTo(lowest.header()));
    }

    private @Nullable Block block(Disk rows, long height) {
        byte[] stored = rows.get(VolumeLayout.key(layout.tables().getFirst(), height));
        return stored == null ? null : UnreadableDataException.decodeStored(stored, Block::read);
    }

    /** Follows the hashes down from the block above the volume. */
    private final class HashWalk implements RowCheck {
        private final long volume;
        private final LostHeights lost = new LostHeights(volumes);
        private long height;
        private @Nullable BlockHeader aboveVolume;
        private @Nullable BlockHeader aboveLoss;

        /** This is null just below a lost block. */
        private @Nullable BlockHeader above;

        HashWalk(long volume) {
            this.volume = volume;
            height = volumes.lastHeight(volume) + 1;
        }

        @Override
        public boolean step(Disk rows, Writes recomputed) {
            Block block = block(rows, height);
            if (aboveVolume == null) {
                if (block == null) {
                    throw new LostRowsException(layout.nameOf(volume + 1));
                }
                aboveVolume = block.header();
            } else if (block == null) {
                aboveLoss = lost.isEmpty() ? above : aboveLoss;
                lost.add(height);
            } else {
                verify(block, rows.get(VolumeLayout.key(layout.tables().getLast(), height)));
            }
            above = block == null ? null : block.header();
            return --height >= volumes.firstHeight(volume);
        }

        @Override
        public boolean foundAll() {
            return lost.isEmpty();
        }

        @Override
        public void repair(long damagedFrom) {
            owner.reopen(lost.firstToFetch(damagedFrom), requireNonNull(aboveLoss));
        }

        @Override
        public boolean stillHolds() {
            Block present = block(disk, volumes.lastHeight(volume) + 1);
            return present != null && present.header().equals(aboveVolume);
        }

        @Override
        public Writes onFiled() {
            owner.onFiled(volume);
            // A salvage also finds blocks of volumes that were filed long before.
            long last = volumes.lastHeight(volume);
            return SalvagedBlocks.removalOf(
                    disk, owner.holds(new Span(1, last)) ? 0 : volumes.firstHeight(volume), last);
        }

        private void verify(Block block, byte @Nullable [] finalization) {
            Hash digest = block.digest();
            MalformedException.require(
                    block.height() == height && (above == null || above.parent().equals(digest)),
                    "a block is not the parent of the next");
            MalformedException.require(
                    finalization == null
                            || LayoutReader.decode(finalization, VoteCertificate::read)
                                    .finalizes(digest),
                    "a finalization is of another block");
        }
    }
}
