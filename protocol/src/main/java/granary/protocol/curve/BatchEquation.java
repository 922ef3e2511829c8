package granary.protocol.curve;

import granary.protocol.curve.WeightedSum.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Checks many equations as one. Each is multiplied by its own unpredictable z, and they are added:
 *
 * <pre>[8]( sum [z]R + sum [zk]A - [sum zS]B ) = 0</pre>
 *
 * The factor 8 removes every part of small order, so the sum holds whenever each equation does. Safe for any thread.
 */
public final class BatchEquation {
    private static final ThreadLocal<WeightedSum> SUM = ThreadLocal.withInitial(WeightedSum::new);
    private static final byte[] MINUS_BASE = minusBase();

    private record KeyShare(byte[] key, Scalar weight) {}

    private final List<KeyShare> shares = new ArrayList<>();

    /** Finds a key that came before. Keys that meet in a slot only miss a saving, so crafted keys slow nothing. */
    private final KeyShare[] recent;

    private BatchEquation(int size) {
        recent = new KeyShare[4 * Integer.highestOneBit(size + 1)];
    }

    /** How many numbers this processor works on at once. */
    public static int lanes() {
        return Field.LANES;
    }

    public static boolean holds(List<Equation> equations) {
        return SUM.get().vanishes(new BatchEquation(equations.size()).terms(equations));
    }

    private List<Term> terms(List<Equation> equations) {
        var coefficients = new Coefficients(equations);
        var terms = new ArrayList<Term>(2 * equations.size() + 1);
        var baseWeight = new Scalar();
        for (Equation equation : equations) {
            long[] z = coefficients.next();
            terms.add(new Term(equation.signature(), Scalar.of(z).digits()));
            weightOf(equation.key()).addProduct(z, equation.k());
            baseWeight.addProduct(z, equation.s());
        }
        for (KeyShare share : shares) {
            terms.add(new Term(share.key(), share.weight().digits()));
        }
        terms.add(new Term(MINUS_BASE, baseWeight.digits()));
        return terms;
    }

    private Scalar weightOf(byte[] key) {
        int slot = (int) LittleEndian.bitsFrom(key, 0) & (recent.length - 1);
        KeyShare share = recent[slot];
        if (share == null || !Arrays.equals(share.key(), key)) {
            share = new KeyShare(key, new Scalar());
            recent[slot] = share;
            shares.add(share);
        }
        return share.weight();
    }

    private static byte[] minusBase() {
        byte[] encoding = Curve.BASE.clone();
        encoding[31] |= (byte) 0x80;
        return encoding;
    }
}
