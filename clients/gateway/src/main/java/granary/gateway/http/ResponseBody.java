package granary.gateway.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Writes a response's body so that a part of it cannot pass for the whole. Its end is marked by a length or by the last
 * chunk, never by the connection's end, and any failure closes the connection before that mark.
 */
final class ResponseBody {
    /** Jetty holds back a body that is this short until the request ends, and then gives it a length. */
    private static final int SHORT_BYTES = 4096;

    /** A body that is the same each time that it is written. */
    interface Source {
        void writeTo(OutputStream out) throws IOException;
    }

    private ResponseBody() {}

    /** Writes the context's result, if it has one. */
    static void deliver(Context context) {
        InputStream result = context.resultInputStream();
        if (result == null) {
            return;
        }
        wholeOrCut(context, out -> {
            int length = result.available();
            if (length > SHORT_BYTES && !chooseChunks(context)) {
                context.res().setContentLength(length);
            }
            result.transferTo(out);
        });
        context.result(new byte[0]);
    }

    /** A caller that cannot take chunks has the body made twice, first for its length. */
    static void stream(Context context, Source body) {
        wholeOrCut(context, out -> {
            if (!chooseChunks(context)) {
                var counter = new Counter();
                body.writeTo(counter);
                context.res().setContentLengthLong(counter.bytes);
            }
            body.writeTo(out);
        });
    }

    /** Left to itself, Jetty would end the response as if it were whole. */
    static void cut(Context context) {
        RequestAdmission.connectionOf(context).close();
    }

    /** Unless it is told to, Jetty sends no chunks on a connection that it is going to close. */
    private static boolean chooseChunks(Context context) {
        boolean possible = context.protocol().equals("HTTP/1.1");
        if (possible) {
            context.header("Transfer-Encoding", "chunked");
        }
        return possible;
    }

    private static void wholeOrCut(Context context, Source body) {
        boolean whole = false;
        try {
            body.writeTo(context.res().getOutputStream());
            whole = true;
        } catch (IOException _) {
            // The caller may still be there, as after a timeout that a pause of this process caused.
        } finally {
            if (!whole) {
                cut(context);
            }
        }
    }

    private static final class Counter extends OutputStream {
        private long bytes;

        @Override
        public void write(int next) {
            bytes++;
        }

        @Override
        public void write(byte[] from, int offset, int length) {
            bytes += length;
        }
    }
}
