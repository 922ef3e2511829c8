package granary.gateway.http;

import granary.client.keys.PaymentKeys;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.Supplier;
import org.eclipse.jetty.io.EndPoint;

/** Reads a request's body within the caller's {@code wait}, and charges its memory as it arrives. */
record RequestBody(Context context, int maxBytes, RequestShare share, Supplier<Duration> timeLeft) {
    private static final int CHUNK_BYTES = 8 << 10;

    /** A buffer that doubles holds three times its content while it does. */
    private static final int BUFFER_BYTES_PER_BYTE = 3;

    /** The server counts idle time from the last byte, which may have come before the request's thread ran. */
    private static final long SLACK_MILLIS = 500;

    /** How long a body of up to twice the limit is read and dropped, before it is refused. */
    private static final Duration DROPPING = Duration.ofSeconds(1);

    byte[] read(Problem ifCutShort) {
        long statedBytes = context.req().getContentLengthLong();
        if (statedBytes > maxBytes) {
            if (statedBytes <= 2L * maxBytes && context.header("Expect") == null) {
                drop();
            }
            throw tooLarge();
        }
        EndPoint connection = RequestAdmission.connectionOf(context);
        long usualMillis = connection.getIdleTimeout();
        try {
            return read(() -> connection.setIdleTimeout(
                    Math.min(usualMillis, timeLeft.get().toMillis() + SLACK_MILLIS)));
        } catch (IOException _) {
            throw timeLeft.get().isZero() ? late() : ifCutShort.because("the body was cut short");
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

    /** A body that finds no memory is read to its end and dropped, or its sender might never see the answer. */
    private byte[] read(Runnable boundNextRead) throws IOException {
        InputStream in = context.bodyInputStream();
        var body = new ByteArrayOutputStream();
        byte[] chunk = new byte[CHUNK_BYTES];
        long length = 0;
        boundNextRead.run();
        for (int count = in.read(chunk); count >= 0; count = in.read(chunk)) {
            length += count;
            if (length > maxBytes) {
                throw tooLarge();
            } else if (timeLeft.get().isZero()) {
                throw late();
            } else if (body != null && share.tryHold(BUFFER_BYTES_PER_BYTE * length)) {
                body.write(chunk, 0, count);
            } else {
                body = null;
                share.hold(0);
            }
            boundNextRead.run();
        }
        if (body == null) {
            throw RequestShare.noMemory();
        }
        return body.toByteArray();
    }

    private ProblemException tooLarge() {
        return Problem.TOO_LARGE.because("this route takes a body of at most " + maxBytes + " bytes");
    }

    private static ProblemException late() {
        return Problem.UNANSWERED.because("the request's body did not arrive within its 'wait'");
    }
}
