package granary.gateway.http;

import granary.client.keys.PaymentKeys;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.eclipse.jetty.io.EndPoint;

/** Reads a request's body within the caller's {@code wait}, and charges its memory as it arrives. */
record RequestBody(Context context, Limit limit, RequestShare share, Supplier<Duration> timeLeft) {
    private static final int CHUNK_BYTES = 8 << 10;

    /** A buffer that doubles holds three times its content while it does. */
    private static final int BUFFER_BYTES_PER_BYTE = 3;

    /** The server counts idle time from the last byte, which may have come before the request's thread ran. */
    private static final long SLACK_MILLIS = 500;

    /** How long a body of up to twice the limit is read and dropped, before it is refused. */
    private static final Duration DROPPING = Duration.ofSeconds(1);

    /** @param outgrown is run once if the body passes the usual length, and may refuse it by throwing */
    record Limit(int usualBytes, int maxBytes, Runnable outgrown) {
        static final Limit NO_BODY = new Limit(0, 0, () -> {});
    }

    interface Parser<T> {
        T parse(InputStream body) throws IOException;
    }

    /** Ends the request by unchecked exceptions, which pass through any parser. */
    private final class BoundedInput extends InputStream {
        private final Problem ifCutShort;
        private final Runnable boundNextRead;
        private long length;
        private boolean failed;

        BoundedInput(Problem ifCutShort, Runnable boundNextRead) {
            this.ifCutShort = ifCutShort;
            this.boundNextRead = boundNextRead;
        }

        @Override
        public int read() {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] target, int offset, int wanted) {
            int count;
            try {
                boundNextRead.run();
                count = context.bodyInputStream().read(target, offset, wanted);
            } catch (IOException _) {
                throw failing(timeLeft.get().isZero() ? late() : ifCutShort.because("the body was cut short"));
            }
            length += Math.max(0, count);
            if (length > limit.maxBytes) {
                throw failing(tooLarge());
            } else if (count > 0 && timeLeft.get().isZero()) {
                throw failing(late());
            } else if (count > 0 && length > limit.usualBytes && length - count <= limit.usualBytes) {
                limit.outgrown.run();
            }
            return count;
        }

        void dropRest() {
            byte[] chunk = new byte[CHUNK_BYTES];
            int count = 0;
            while (count >= 0 && !failed) {
                count = read(chunk, 0, chunk.length);
            }
        }

        private ProblemException failing(ProblemException problem) {
            failed = true;
            return problem;
        }
    }

    byte[] read(Problem ifCutShort) {
        return parse(ifCutShort, this::whole);
    }

    /** A body that is refused part of the way is read to its end and dropped, or its sender might never see the answer. */
    <T> T parse(Problem ifCutShort, Parser<T> parser) {
        long statedBytes = context.req().getContentLengthLong();
        if (statedBytes > limit.maxBytes) {
            if (statedBytes <= 2L * limit.maxBytes && context.header("Expect") == null) {
                drop();
            }
            throw tooLarge();
        }
        EndPoint connection = RequestAdmission.connectionOf(context);
        long usualMillis = connection.getIdleTimeout();
        var body = new BoundedInput(
                ifCutShort,
                () -> connection.setIdleTimeout(
                        Math.min(usualMillis, timeLeft.get().toMillis() + SLACK_MILLIS)));
        try {
            return parser.parse(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (RuntimeException refusal) {
            share.hold(0);
            body.dropRest();
            throw refusal;
        } finally {
            connection.setIdleTimeout(usualMillis);
        }
    }

    /** Closing a connection while its sender still writes resets it, and the sender then never sees the answer. */
    private void drop() {
        EndPoint connection = RequestAdmission.connectionOf(context);
        long usualMillis = connection.getIdleTimeout();
        Supplier<Duration> patience = PaymentKeys.within(DROPPING);
        connection.setIdleTimeout(DROPPING.toMillis());
        try {
            byte[] chunk = new byte[CHUNK_BYTES];
            int count = 0;
            while (count >= 0 && patience.get().isPositive()) {
                count = context.bodyInputStream().read(chunk);
            }
        } catch (IOException _) {
            // The sender has stopped writing, so it will see the answer.
        } finally {
            connection.setIdleTimeout(usualMillis);
        }
    }

    private byte[] whole(InputStream in) throws IOException {
        var body = new ByteArrayOutputStream();
        byte[] chunk = new byte[CHUNK_BYTES];
        for (int count = in.read(chunk); count >= 0; count = in.read(chunk)) {
            share.hold(BUFFER_BYTES_PER_BYTE * ((long) body.size() + count));
            body.write(chunk, 0, count);
        }
        return body.toByteArray();
    }

    private ProblemException tooLarge() {
        return Problem.TOO_LARGE.because("this route takes a body of at most " + limit.maxBytes + " bytes");
    }

    private static ProblemException late() {
        return Problem.UNANSWERED.because("the request's body did not arrive within its 'wait'");
    }
}
