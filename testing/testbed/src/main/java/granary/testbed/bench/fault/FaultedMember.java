package granary.testbed.bench.fault;

import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.ClientHooks;
import granary.runtime.link.ConnectionHook;
import granary.testbed.byzantine.ByzantineInterceptor;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.link.EmulatedLink;
import granary.testbed.link.LinkConditions;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Wraps one member's client in Byzantine behaviours, and applies the faults that name the member. */
public final class FaultedMember implements Faultable, ClientHooks {
    private static final long FOLLOW_MILLIS = 50;

    private final Optional<LinkConditions> usualLink;
    private final Optional<AdversaryIdentity> adversary;
    private final FaultSwitches faultSwitches;
    private final List<FaultAction> open = new CopyOnWriteArrayList<>();
    private volatile LinkConditions link;

    /**
     * @param usualLink without one, the member keeps its plain sockets
     * @param adversary only for a member that is to lie. No other's client is wrapped
     */
    public FaultedMember(
            Optional<LinkConditions> usualLink, Optional<AdversaryIdentity> adversary, FaultSwitches faultSwitches) {
        this.usualLink = usualLink;
        this.adversary = adversary;
        this.faultSwitches = faultSwitches;
        link = usualLink.orElse(LinkConditions.PERFECT);
    }

    @Override
    public void begin(FaultAction action) {
        open.add(action);
        apply();
    }

    @Override
    public void end(FaultAction action) {
        open.remove(action);
        apply();
    }

    @Override
    public ConnectionHook connections() {
        return usualLink.isPresent() ? new EmulatedLink(() -> link) : ConnectionHook.NONE;
    }

    @Override
    public Machine wrap(Host host, Function<Host, Machine> honest) {
        if (adversary.isEmpty()) {
            return honest.apply(host);
        }
        var chain = new ByzantineInterceptor<>(
                adversary.get(), host, faultSwitches::adversaryPlan, AttackIntensity.REAL, honest);
        keepFollowing(chain, host.clock());
        return chain;
    }

    private static void keepFollowing(ByzantineInterceptor<?> chain, Clock clock) {
        clock.after(FOLLOW_MILLIS, () -> {
            chain.followAdversaryPlan();
            keepFollowing(chain, clock);
        });
    }

    private void apply() {
        usualLink.ifPresent(usual -> link = LinkFault.applied(open, usual));
        var switches = new TreeSet<String>();
        for (FaultAction action : open) {
            if (action instanceof LieFault(Tactic tactic)) {
                switches.add(tactic.switchName());
            }
        }
        adversary.ifPresent(liar -> faultSwitches.set(liar.self(), switches));
    }
}
