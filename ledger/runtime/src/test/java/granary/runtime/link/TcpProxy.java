package granary.runtime.link;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A TCP proxy on loopback, whose connections can die without either end's kernel noticing. */
final class TcpProxy implements AutoCloseable {
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final AtomicInteger uplink = new AtomicInteger();
    private final ServerSocket port;

    TcpProxy(int ownPort, int targetPort) throws IOException {
        port = new ServerSocket(ownPort, 100, InetAddress.getLoopbackAddress());
        begin(() -> {
            while (true) {
                Socket near = port.accept();
                var far = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                sockets.add(near);
                sockets.add(far);
                int itsUplink = uplink.get();
                begin(() -> carry(near.getInputStream(), far, itsUplink));
                begin(() -> carry(far.getInputStream(), near, itsUplink));
            }
        });
    }

    /** The open connections carry nothing more, not even their ends. New ones work. */
    void loseUplink() {
        uplink.incrementAndGet();
    }

    @Override
    public void close() throws IOException {
        port.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        threads.shutdownNow();
    }

    private boolean carry(InputStream from, Socket to, int itsUplink) throws IOException {
        byte[] bytes = new byte[1 << 16];
        for (int count = from.read(bytes); itsUplink == uplink.get(); count = from.read(bytes)) {
            if (count < 0) {
                to.close();
                return true;
            }
            to.getOutputStream().write(bytes, 0, count);
        }
        return false;
    }

    private void begin(Callable<?> task) {
        var _ = threads.submit(task);
    }
}
