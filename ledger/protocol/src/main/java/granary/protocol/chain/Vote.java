package granary.protocol.chain;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import org.jspecify.annotations.Nullable;

/**
 * An orderer's Simplex vote in one view: to notarize a block, to finalize it, or to nullify the view. A vote to nullify
 * names no block.
 */
public record Vote(Choice choice, long view, Hash block) implements Signable {
    /** Views stop far short of overflow, so that arithmetic on a peer's view needs no care. */
    static final long MAX_VIEW = 1L << 60;

    public enum Choice {
        NOTARIZE(1),
        NULLIFY(2),
        FINALIZE(3);

        private final int tag;

        Choice(int tag) {
            this.tag = tag;
        }

        static Choice tagged(int tag) {
            return switch (tag) {
                case 1 -> NOTARIZE;
                case 2 -> NULLIFY;
                case 3 -> FINALIZE;
                default -> throw new MalformedException("unknown kind of vote");
            };
        }
    }

    public Vote {
        MalformedException.require(view > 0 && view < MAX_VIEW, "no such view");
        MalformedException.require(choice != Choice.NULLIFY || block.equals(Hash.ZERO), "a nullify vote names a block");
    }

    public static Vote toNotarize(long view, Hash block) {
        return new Vote(Choice.NOTARIZE, view, block);
    }

    public static Vote toNullify(long view) {
        return new Vote(Choice.NULLIFY, view, Hash.ZERO);
    }

    public static Vote toFinalize(long view, Hash block) {
        return new Vote(Choice.FINALIZE, view, block);
    }

    public static Vote read(LayoutReader in) {
        return new Vote(Choice.tagged(in.u8()), in.i64(), Hash.read(in));
    }

    public static Signed<Vote> readSigned(LayoutReader in) {
        return Signed.read(in, Vote::read);
    }

    /**
     * Whether casting both votes is equivocation: the same kind of vote for two blocks, or both nullify and finalize.
     */
    public boolean conflictsWith(Vote other) {
        if (view != other.view) {
            return false;
        }
        return choice == other.choice
                ? !block.equals(other.block)
                : choice != Choice.NOTARIZE && other.choice != Choice.NOTARIZE;
    }

    public long epoch() {
        return Epoch.numberOfView(view);
    }

    @Override
    public Kind statementKind() {
        return Kind.VOTE;
    }

    /** A record's own methods are slow until the optimising compiler has run, and an orderer compares every vote. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Vote that && choice == that.choice && view == that.view && block.equals(that.block);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * block.hashCode() + Long.hashCode(view)) + choice.tag;
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(choice.tag).i64(view).put(block);
    }
}
