package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Scalar.DIGITS;
import static granary.protocol.curve.Scalar.MAX_DIGIT;

import java.util.List;

/**
 * A sum of multiples of points, by Straus's method: all terms share one run of doublings. There is a running total for
 * each digit position, so terms stream through, a vector at a time, and memory does not grow with their number.
 */
final class WeightedSum {
    /** The point that an encoding begins with, times the number that has these {@linkplain Scalar#digits digits}. */
    record Term(byte[] encoding, byte[] digits) {}

    private static final Term NOTHING = new Term(Curve.BASE, new byte[DIGITS]);

    private final Points.Scratch scratch = new Points.Scratch();
    private final Points[] totals = new Points[DIGITS];
    private final Points points = new Points(scratch);
    private final Addends step = new Addends();
    private final Addends addends = new Addends();
    private final Decoder decoder = new Decoder();
    private final byte[][] encodings = new byte[LANES][];
    private final byte[][] digits = new byte[LANES][];
    private final int[] multiples = new int[LANES * MAX_DIGIT * Addends.INTS];

    WeightedSum() {
        for (int position = 0; position < DIGITS; position++) {
            totals[position] = new Points(scratch);
        }
    }

    /** Whether all the points are on the curve, and eight times the sum is the identity. Put short terms together. */
    boolean vanishes(List<Term> terms) {
        for (Points total : totals) {
            total.clear();
        }
        for (int first = 0; first < terms.size(); first += LANES) {
            for (int lane = 0; lane < LANES; lane++) {
                Term term = first + lane < terms.size() ? terms.get(first + lane) : NOTHING;
                encodings[lane] = term.encoding();
                digits[lane] = term.digits();
            }
            if (!decoder.decode(points, encodings)) {
                return false;
            }
            tabulate();
            for (int position = 0; position < DIGITS; position++) {
                addDigitsAt(position);
            }
        }
        return totalVanishes();
    }

    private void tabulate() {
        step.set(points);
        save(step, 1);
        for (int multiple = 2; multiple <= MAX_DIGIT; multiple++) {
            points.plus(step);
            addends.set(points);
            save(addends, multiple);
        }
    }

    private void save(Addends source, int multiple) {
        for (int lane = 0; lane < LANES; lane++) {
            source.save(lane, multiples, lane * MAX_DIGIT + multiple - 1);
        }
    }

    private void addDigitsAt(int position) {
        int any = 0;
        for (byte[] number : digits) {
            any |= number[position];
        }
        if (any != 0) {
            for (int lane = 0; lane < LANES; lane++) {
                addends.pick(lane, multiples, lane * MAX_DIGIT, digits[lane][position]);
            }
            totals[position].plus(addends);
        }
    }

    private boolean totalVanishes() {
        Points sum = totals[DIGITS - 1];
        for (int position = DIGITS - 2; position >= 0; position--) {
            sum.timesTwoToThe(Scalar.DIGIT_BITS);
            addends.set(totals[position]);
            sum.plus(addends);
        }
        sum.foldLanes(1, addends);
        sum.timesTwoToThe(3);
        return sum.isIdentity(0);
    }
}
