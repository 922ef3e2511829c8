package granary.files.settings;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Seat;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host's name or address, and a port. */
public record HostAndPort(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(?:([\\w.-]{1,253})|\\[([\\p{XDigit}:.]{2,45})]):(\\d{1,5})");

    public static HostAndPort of(Seat seat) {
        return new HostAndPort(seat.host(), seat.port());
    }

    /** Parses the form that {@link #toString} writes. */
    public static HostAndPort parse(String text) {
        Matcher parts = FORM.matcher(text);
        MalformedException.require(
                parts.matches(),
                "'" + text + "' is not an address; write HOST:PORT, such as 0.0.0.0:7100 or [::]:7100");
        int port = Integer.parseInt(parts.group(3));
        MalformedException.require(port > 0 && port <= 0xffff, port + " is not a port; choose one from 1 to 65535");
        return new HostAndPort(parts.group(1) == null ? parts.group(2) : parts.group(1), port);
    }

    /**
     * Returns where to listen for those who dial this. A name may mean another address to them than it does here, and may
     * move, so it stands for every interface.
     */
    public InetSocketAddress forCallers() {
        boolean isLiteral = host.contains(":") || host.matches("[\\d.]+");
        return isLiteral || host.equals("localhost") ? resolve() : new InetSocketAddress(port);
    }

    /** Looks the host up, to listen there. Of several addresses, it takes the first that is this machine's. */
    public InetSocketAddress resolve() {
        try {
            for (InetAddress address : InetAddress.getAllByName(host)) {
                if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
                    return new InetSocketAddress(address, port);
                }
            }
        } catch (UnknownHostException | SocketException _) {
            // Binding will fail, and say so.
        }
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
