package granary.gateway.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A caller's socket, which tells the {@link ConnectionTable} how much heap the caller's input holds while the server waits for
 * more of it. That input is a part of a handshake, of a TLS record or of a request's head, and what TLS keeps of a hello.
 * The server reads a socket from one thread at a time.
 */
final class MeteredEndPoint extends SocketChannelEndPoint {
    /** The keys and the transcript of a handshake that is under way. */
    private static final int HANDSHAKE_BYTES = 8 << 10;

    /** Java makes an object of each item of a hello's lists, and an item may have three bytes. */
    private static final int BYTES_PER_HANDSHAKE_BYTE = 10;

    /** A header of four bytes becomes a field and its strings. */
    private static final int BYTES_PER_HEAD_BYTE = 40;

    /** The framing of a request's records and the lists of a usual hello, which the heap's plan allows every connection. */
    private static final int USUAL_BYTES = 2 << 10;

    private final ConnectionTable table;
    private long received;
    private long reported;

    /** What the last read left in the server's buffer, and that buffer's size. */
    private int unused;

    private int bufferBytes;

    private volatile boolean established;

    /** The next read can begin before the thread of the last has returned. */
    private final List<Thread> inTurn = new CopyOnWriteArrayList<>();

    private long sessionBytes;
    private long httpBytes;
    private long tlsBytes;

    /** Java keeps no part of a message across the handshake's end or HTTP's bytes, so only later bytes of TLS can be held. */
    private long tlsBytesDone;

    MeteredEndPoint(
            SocketChannel channel,
            ManagedSelector selector,
            SelectionKey key,
            Scheduler scheduler,
            ConnectionTable table) {
        super(channel, selector, key, scheduler);
        this.table = table;
    }

    /**
     * Handshakes take turns, before anything of them is read. Otherwise a flood would be half done all at once, and the
     * closing of evicted connections would queue behind it.
     */
    @Override
    public @Nullable Runnable onSelected() {
        Runnable task = super.onSelected();
        if (task == null || established || !(getConnection() instanceof SslConnection)) {
            return task;
        }
        return () -> {
            table.handshakeTurns().acquireUninterruptibly();
            inTurn.add(Thread.currentThread());
            try {
                task.run();
            } finally {
                endTurn();
            }
        };
    }

    @Override
    public int fill(ByteBuffer buffer) throws IOException {
        if (getConnection() instanceof SslConnection tls) {
            follow(tls, received - buffer.remaining());
        }
        int count = super.fill(buffer);
        received += Math.max(0, count);
        unused = buffer.remaining();
        bufferBytes = buffer.capacity();
        // These bytes may complete a request, which its class then accounts for.
        report(Math.min(reported, sessionBytes));
        return count;
    }

    @Override
    protected void needsFillInterest() {
        long held = getConnection() instanceof SslConnection tls ? heldBy(tls) : heldByHead(getConnection());
        report(Math.max(0, held - USUAL_BYTES));
        super.needsFillInterest();
    }

    private void endTurn() {
        if (inTurn.remove(Thread.currentThread())) {
            table.handshakeTurns().release();
        }
    }

    private void report(long bytes) {
        if (bytes != reported) {
            reported = bytes;
            table.holds(this, bytes);
        }
    }

    /** The server reads again before it waits for the rest of a record. So if it has decrypted since, its buffer is empty. */
    private long heldBy(SslConnection tls) {
        Connection http = tls.getSslEndPoint().getConnection();
        if (http.getBytesIn() > httpBytes) {
            unused = 0;
        }
        follow(tls, received - unused);
        return (unused > 0 ? bufferBytes : 0)
                + (established || tlsBytes == 0 ? sessionBytes : HANDSHAKE_BYTES)
                + BYTES_PER_HANDSHAKE_BYTE * (tlsBytes - tlsBytesDone)
                + heldByHead(http);
    }

    /** Parts the bytes that TLS has used into HTTP's and its own. */
    private void follow(SslConnection tls, long used) {
        SSLEngine engine = tls.getSSLEngine();
        if (!established && used > 0 && engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING) {
            established = true;
            // This thread may go on to serve a request.
            endTurn();
            sessionBytes = engine.getSession() instanceof ExtendedSSLSession session ? keptOfHello(session) : 0;
            tlsBytesDone = tlsBytes;
        }
        long decrypted = tls.getSslEndPoint().getConnection().getBytesIn();
        if (decrypted > httpBytes) {
            httpBytes = decrypted;
            tlsBytesDone = tlsBytes;
        }
        tlsBytes = used - httpBytes;
    }

    private static long keptOfHello(ExtendedSSLSession session) {
        return 8L * session.getPeerSupportedSignatureAlgorithms().length
                + session.getRequestedServerNames().stream()
                        .mapToLong(name -> 128 + 2L * name.getEncoded().length)
                        .sum();
    }

    private static long heldByHead(Connection connection) {
        return connection instanceof HttpConnection http
                ? (long) BYTES_PER_HEAD_BYTE * http.getParser().getHeaderLength()
                : 0;
    }
}
