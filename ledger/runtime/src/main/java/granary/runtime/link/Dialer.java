package granary.runtime.link;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.util.NetUtil;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to one node open, and reconnects with exponential backoff whenever it is down. A name's addresses are
 * raced, as in RFC 8305, so that one which is silent delays the others only briefly.
 */
final class Dialer {
    private static final long FIRST_WAIT_MILLIS = 50;
    private static final long LONGEST_WAIT_MILLIS = 800;

    /**
     * A machine that refuses has no process on that port, and one takes seconds to start. Every node and client dials it
     * meanwhile, which on a shared machine takes the processors that it needs. See journal/link-records.md.
     */
    private static final long LONGEST_REFUSED_WAIT_MILLIS = 1_600;

    private static final long LONGEST_PATIENT_WAIT_MILLIS = 30_000;
    private static final long HEAD_START_MILLIS = 250;
    /** A link that ends sooner was probably refused, and does not reset the backoff. */
    private static final long SOUND_LINK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Links links;
    private final DialTarget target;
    private final Function<String, List<InetAddress>> resolver;
    private final Bootstrap bootstrap;

    /** Where something answered that did not become a link. These sit out for as long as another address answers. */
    private final Set<InetAddress> misleading = new HashSet<>();

    private long waitMillis = FIRST_WAIT_MILLIS;
    private boolean stopped;

    /** One attempt at each of some addresses, until the first of them connects. */
    private final class Race {
        private final Deque<InetAddress> waiting;
        private final List<Channel> connecting = new ArrayList<>();
        private boolean won;

        Race(List<InetAddress> addresses) {
            waiting = new ArrayDeque<>(addresses);
        }

        void startNext() {
            if (won || waiting.isEmpty() || links.isClosed()) {
                return;
            }
            InetAddress address = waiting.removeFirst();
            ChannelFuture attempt = bootstrap.connect(
                    new InetSocketAddress(address, target.address().port()));
            connecting.add(attempt.channel());
            attempt.addListener(_ -> onEnd(attempt, address));
            if (!waiting.isEmpty()) {
                var _ = links.loop().schedule(this::startNext, HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
            }
        }

        private void onEnd(ChannelFuture attempt, InetAddress address) {
            connecting.remove(attempt.channel());
            if (won) {
                return;
            }
            if (attempt.isSuccess()) {
                won = true;
                List.copyOf(connecting).forEach(Link::abort);
                shakeHands(attempt.channel(), address);
            } else if (!waiting.isEmpty()) {
                startNext();
            } else if (connecting.isEmpty()) {
                misleading.clear();
                if (expected() instanceof NodeId node) {
                    links.otherReleases().remove(node);
                    links.refusals().remove(Objects.requireNonNull(target.key()));
                }
                if (attempt.cause() instanceof ConnectException cause && !(cause instanceof ConnectTimeoutException)) {
                    waitMillis = Math.max(waitMillis, LONGEST_WAIT_MILLIS);
                    dialLater(LONGEST_REFUSED_WAIT_MILLIS);
                } else {
                    dialLater();
                }
            }
        }
    }

    /** @param resolver gives a host's addresses, or none if it has none. It may block for a name */
    Dialer(Links links, DialTarget target, Function<String, List<InetAddress>> resolver) {
        this.resolver = resolver;
        this.links = links;
        this.target = target;
        bootstrap = Transport.dialing(links.loop(), _ -> {}).disableResolver();
    }

    /** No further attempt is made. A link that is up stays. */
    void stop() {
        stopped = true;
    }

    boolean hasStopped() {
        return stopped;
    }

    void dial() {
        if (stopped || (target.key() != null && links.hasLastingLinkTo(target.key()))) {
            dialLater();
        } else if (NetUtil.isValidIpV4Address(target.address().host())
                || NetUtil.isValidIpV6Address(target.address().host())) {
            connect(resolver.apply(target.address().host()));
        } else {
            // Looking up a name blocks.
            Thread.startVirtualThread(() -> {
                List<InetAddress> addresses = resolver.apply(target.address().host());
                try {
                    links.loop().execute(() -> connect(addresses));
                } catch (RejectedExecutionException _) {
                    // The links were closed meanwhile.
                }
            });
        }
    }

    static List<InetAddress> lookUp(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }

    private void connect(List<InetAddress> addresses) {
        if (addresses.isEmpty()) {
            warn(LinkFailure.UNRESOLVED_NAMES, ": the name " + target.address().host() + " does not resolve");
            dialLater();
            return;
        }
        misleading.retainAll(addresses);
        if (misleading.containsAll(addresses)) {
            misleading.clear();
        }
        new Race(addresses.stream().filter(one -> !misleading.contains(one)).toList()).startNext();
    }

    private void shakeHands(Channel channel, InetAddress address) {
        long connectedNanos = System.nanoTime();
        misleading.add(address);
        channel.closeFuture().addListener(_ -> {
            if (System.nanoTime() - connectedNanos > SOUND_LINK_NANOS) {
                waitMillis = FIRST_WAIT_MILLIS;
            }
            dialLater();
        });
        Handshake.begin(
                channel,
                links,
                target.persistence() == DialTarget.Persistence.CALL_BACK
                        ? links.tls().callingBack(channel.alloc())
                        : links.tls().dialing(target.key(), channel.alloc()),
                key -> {
                    if (target.key() == null || key.equals(target.key())) {
                        misleading.remove(address);
                    } else {
                        complain("a stranger answers there, which may be its successor");
                    }
                    links.admit(key, channel, target.originWith(key));
                },
                this::complain);
    }

    private void complain(String reason) {
        warn(LinkFailure.FAILED_DIALS, " at " + target.address() + ": " + reason);
    }

    private void warn(LinkFailure failure, String detail) {
        if (target.persistence() == DialTarget.Persistence.EAGER) {
            links.warn(failure, () -> "no link to " + expected() + detail);
        }
    }

    private @Nullable Peer expected() {
        return target.key() == null ? null : links.roster().nameOf(target.key());
    }

    private void dialLater() {
        dialLater(LONGEST_WAIT_MILLIS);
    }

    private void dialLater(long longestEagerMillis) {
        stopped |= target.persistence() == DialTarget.Persistence.ONCE
                || target.persistence() == DialTarget.Persistence.CALL_BACK;
        if (!links.isClosed() && !stopped) {
            boolean isEager = target.persistence() == DialTarget.Persistence.EAGER;
            waitMillis = Math.min(waitMillis, isEager ? longestEagerMillis : LONGEST_PATIENT_WAIT_MILLIS);
            long spreadMillis = ThreadLocalRandom.current().nextLong(waitMillis / 2, waitMillis);
            var _ = links.loop().schedule(this::dial, spreadMillis, TimeUnit.MILLISECONDS);
            waitMillis *= 2;
        }
    }
}
