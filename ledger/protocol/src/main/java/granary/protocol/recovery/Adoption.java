package granary.protocol.recovery;

import granary.protocol.chain.Block;
import granary.protocol.chain.Decision;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signable;
import org.jspecify.annotations.Nullable;

/** An opening block, with the signatures that members have given it in one round of a recovery. */
public record Adoption(Block block, int round, CommitteeSignatures members) implements Encodable {
    public Adoption {
        MalformedException.require(round > 0, "a recovery's rounds begin at 1");
        MalformedException.require(block.header().isOpening(), "members can adopt only an opening block");
    }

    public static Adoption read(LayoutReader in) {
        return new Adoption(Block.read(in), in.i32(), CommitteeSignatures.read(in));
    }

    public Decision.Adopted decision() {
        return new Decision.Adopted(round, members);
    }

    /** Whether a block of that height and digest is known to be neither the opening block nor an ancestor of it. */
    public boolean givesUp(long height, @Nullable Hash digest) {
        return height >= block.height()
                ? !block.digest().equals(digest)
                : height == block.height() - 1
                        && digest != null
                        && !digest.equals(block.header().parent());
    }

    /** What each member signs. */
    public Signable statement() {
        return decision().statementOn(block.digest());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(block).i32(round).put(members);
    }
}
