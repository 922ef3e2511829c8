package granary.backoffice.sql;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Makes the driver's sockets, whose timeout covers writes too. A plain socket's covers only reads, so a write to a server that
 * has stopped may never end. The driver connects each socket itself.
 */
public final class TimedSockets extends SocketFactory {
    private static final byte[] TLS_REQUEST = HexFormat.of().parseHex("0000000804d2162f");
    private static final byte ERROR_RESPONSE = 'E';

    private static final class TimedSocket extends Socket {
        private boolean askedForTls;

        /** The driver would take an error in answer to that request for a server without TLS, which is no outage. */
        @Override
        public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    int count = in.read(bytes, offset, length);
                    if (askedForTls && count > 0) {
                        askedForTls = false;
                        if (bytes[offset] == ERROR_RESPONSE) {
                            throw new IOException(
                                    "the server takes no connection now, as when it cannot start a process");
                        }
                    }
                    return count;
                }
            };
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    askedForTls = Arrays.equals(bytes, offset, offset + length, TLS_REQUEST, 0, TLS_REQUEST.length);
                    long timeoutMillis = getSoTimeout() == 0 ? Long.MAX_VALUE : getSoTimeout();
                    Future<Boolean> closing = ForkJoinPool.commonPool()
                            .schedule(
                                    () -> {
                                        TimedSocket.this.close();
                                        return true;
                                    },
                                    timeoutMillis,
                                    TimeUnit.MILLISECONDS);
                    try {
                        out.write(bytes, offset, length);
                    } finally {
                        closing.cancel(false);
                    }
                }
            };
        }
    }

    @Override
    public Socket createSocket() {
        return new TimedSocket();
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }
}
