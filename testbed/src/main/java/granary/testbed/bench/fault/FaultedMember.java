package granary.testbed.bench.fault;

import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.ClientHooks;
import granary.runtime.link.ConnectionHook;
import granary.testbed.liar.Lie;
import granary.testbed.link.EmulatedLink;
import granary.testbed.link.LinkConditions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Lies around one member's client, and applies the faults that name the member. */
public final class FaultedMember implements Faultable, ClientHooks {
    /** The lies that {@link #wrap} can tell. A run that asks a member for any other is refused. */
    public static final Set<Lie> LIES = Set.of();

    private final Optional<LinkConditions> usualLink;
    private final List<Action> open = new CopyOnWriteArrayList<>();
    private volatile LinkConditions link;

    /** Without a usual link, the member keeps its plain sockets. */
    public FaultedMember(Optional<LinkConditions> usualLink) {
        this.usualLink = usualLink;
        link = usualLink.orElse(LinkConditions.PERFECT);
    }

    @Override
    public void begin(Action action) {
        open.add(action);
        usualLink.ifPresent(usual -> link = LinkFault.applied(open, usual));
    }

    @Override
    public void end(Action action) {
        open.remove(action);
        usualLink.ifPresent(usual -> link = LinkFault.applied(open, usual));
    }

    @Override
    public ConnectionHook connections() {
        return usualLink.isPresent() ? new EmulatedLink(() -> link) : ConnectionHook.NONE;
    }

    /** A liar goes around the member's machine here, as {@code Turncoat} goes around a node's, and asks {@link #tells}. */
    @Override
    public Machine wrap(Host host, Function<Host, Machine> honest) {
        return honest.apply(host);
    }

    /** Whether that lie is switched on just now. For any thread. */
    public boolean tells(Lie lie) {
        return open.contains(new Lying(lie));
    }
}
