package granary.protocol.verify;

import org.jspecify.annotations.Nullable;

/** A value that has passed verification. Only this package can construct one. */
public final class Verified<T> implements Verdict<T> {
    private final T value;

    Verified(T value) {
        this.value = value;
    }

    static <T> Verdict<T> unless(@Nullable Fault fault, T value) {
        return fault == null ? new Verified<>(value) : new Rejected<>(fault);
    }

    public T value() {
        return value;
    }

    @Override
    public String toString() {
        return "verified " + value;
    }
}
