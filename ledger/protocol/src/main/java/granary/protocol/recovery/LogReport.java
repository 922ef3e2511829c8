package granary.protocol.recovery;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;

/**
 * A stopped executor's word that a block is in its synced log, has passed its time check, and extends all that it knows to be confirmed.
 * A report that is not whole may instead name its highest confirmed block, which its log lacks.
 *
 * @param opening with the round, names the stop that it answers
 * @param whole whether the log is intact, the base also extends all that the executor has echoed, and n − f executors have stopped
 * @param adoptedRound the last round of a recovery in which it echoed an opening block, or zero
 * @param adopted that block's digest, or zeros
 */
public record LogReport(Hash opening, int round, BlockHeader base, boolean whole, int adoptedRound, Hash adopted)
        implements Signable {
    public LogReport {
        MalformedException.require(adoptedRound >= 0 && adoptedRound <= round, "a report names a round after its own");
    }

    /** An executor's answer to a plan that gives up a confirmed block. No stop has its round, so it promises nothing. */
    public static LogReport refusal(BlockHeader opening) {
        return new LogReport(opening.digest(), 0, opening, false, 0, Hash.ZERO);
    }

    public boolean isRefusal() {
        return round == 0;
    }

    public static Signed<LogReport> readSigned(LayoutReader in) {
        return Signed.read(in, LogReport::read);
    }

    private static LogReport read(LayoutReader in) {
        return new LogReport(Hash.read(in), in.i32(), BlockHeader.read(in), in.flag(), in.i32(), Hash.read(in));
    }

    @Override
    public Kind statementKind() {
        return Kind.REPORT;
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(opening).i32(round).put(base).flag(whole).i32(adoptedRound).put(adopted);
    }
}
