package granary.testbed.sim;

import granary.protocol.port.VoteMark;
import granary.protocol.port.VoteMark.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * A node's vote mark, which stays as it is when the disk is replaced. A write takes as long as a sync of the disk, and a
 * crash keeps or loses the one under way.
 */
public final class SimVoteMark {
    private final SimNode node;
    private @Nullable Stamp durable = Stamp.FIRST;
    private @Nullable Stamp underWay;
    private boolean broken;
    private boolean instant;

    SimVoteMark(SimNode node) {
        this.node = node;
    }

    public @Nullable Stamp stamp() {
        return durable;
    }

    /** Changes the mark of a node that is down. Null stands for a mark that is missing or damaged. */
    public void replace(@Nullable Stamp stamp) {
        durable = stamp;
    }

    public boolean isBeingWritten() {
        return underWay != null;
    }

    /** Later writes take no time, so that a test can time everything else. */
    public void makeInstant() {
        instant = true;
    }

    /** The next write fails, which ends the machine. It starts again after {@link #mend}. */
    public void refuseWrites() {
        broken = true;
    }

    public void mend() {
        broken = false;
        node.onDiskWorking();
    }

    void onCrash() {
        if (underWay != null && !broken && node.world.random().nextBoolean()) {
            durable = underWay;
        }
        underWay = null;
    }

    VoteMark openFor(SimIncarnation incarnation) {
        Stamp found = durable;
        return new VoteMark() {
            @Override
            public @Nullable Stamp found() {
                return found;
            }

            @Override
            public void write(Stamp stamp, Runnable written) {
                if (!incarnation.hasEnded()) {
                    Violation.unless(underWay == null, () -> node + " writes its vote mark twice at once");
                    underWay = stamp;
                    long micros = instant
                            ? 0
                            : node.delayOfWorkMicros(node.world.conditions().syncMicros());
                    incarnation.runAfter(micros, () -> finish(written));
                }
            }
        };
    }

    private void finish(Runnable written) {
        if (broken) {
            node.onWriteFailed();
        } else {
            durable = underWay;
            underWay = null;
            written.run();
        }
    }
}
