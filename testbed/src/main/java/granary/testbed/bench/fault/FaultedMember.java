package granary.testbed.bench.fault;

import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.ClientHooks;
import granary.runtime.link.ConnectionHook;
import granary.testbed.liar.Insider;
import granary.testbed.liar.LiarChain;
import granary.testbed.liar.Tactic;
import granary.testbed.liar.Vigour;
import granary.testbed.link.EmulatedLink;
import granary.testbed.link.LinkConditions;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Lies around one member's client, and applies the faults that name the member. */
public final class FaultedMember implements Faultable, ClientHooks {
    private static final long FOLLOW_MILLIS = 50;

    private final Optional<LinkConditions> usualLink;
    private final Optional<Insider> insider;
    private final Switchboard switchboard;
    private final List<Action> open = new CopyOnWriteArrayList<>();
    private volatile LinkConditions link;

    /**
     * @param usualLink without one, the member keeps its plain sockets
     * @param insider only for a member that is to lie. No other's client is wrapped
     */
    public FaultedMember(Optional<LinkConditions> usualLink, Optional<Insider> insider, Switchboard switchboard) {
        this.usualLink = usualLink;
        this.insider = insider;
        this.switchboard = switchboard;
        link = usualLink.orElse(LinkConditions.PERFECT);
    }

    @Override
    public void begin(Action action) {
        open.add(action);
        apply();
    }

    @Override
    public void end(Action action) {
        open.remove(action);
        apply();
    }

    @Override
    public ConnectionHook connections() {
        return usualLink.isPresent() ? new EmulatedLink(() -> link) : ConnectionHook.NONE;
    }

    @Override
    public Machine wrap(Host host, Function<Host, Machine> honest) {
        if (insider.isEmpty()) {
            return honest.apply(host);
        }
        var chain = new LiarChain<>(insider.get(), host, switchboard::plot, Vigour.REAL, honest);
        keepFollowing(chain, host.clock());
        return chain;
    }

    private static void keepFollowing(LiarChain<?> chain, Clock clock) {
        clock.after(FOLLOW_MILLIS, () -> {
            chain.followPlot();
            keepFollowing(chain, clock);
        });
    }

    private void apply() {
        usualLink.ifPresent(usual -> link = LinkFault.applied(open, usual));
        var switches = new TreeSet<String>();
        for (Action action : open) {
            if (action instanceof Lying(Tactic tactic)) {
                switches.add(tactic.switchName());
            }
        }
        insider.ifPresent(liar -> switchboard.set(liar.self(), switches));
    }
}
