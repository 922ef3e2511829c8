package granary.execution.limit;

import java.util.Arrays;

/** Shares out work: so much for each owner between one refill and the next. */
public final class Allowance {
    private final long[] spent;
    private final long limit;

    public Allowance(int owners, long limit) {
        this.spent = new long[owners];
        this.limit = limit;
    }

    /** Spends the amount if that much is left, and otherwise nothing. */
    public boolean spend(int owner, long amount) {
        boolean affordable = spent[owner] + amount <= limit;
        if (affordable) {
            spent[owner] += amount;
        }
        return affordable;
    }

    public void refill() {
        Arrays.fill(spent, 0);
    }
}
