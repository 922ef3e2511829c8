import granary.client.GranaryClient;
import granary.localnet.LocalNetwork;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.MemberId;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientHooks;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.link.ConnectionHook;
import granary.testbed.byzantine.ByzantineInterceptor;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AttackIntensity;

volatile AdversaryPlan plan = AdversaryPlan.NONE;

/**
 * Runs members' clients, which tell the lies that the file {@code plot} in the working folder switches on.
 *
 * <p>Usage: {@code granary java LyingMembers.java DIR MEMBER...}
 */
void main(String[] arguments) throws IOException, InterruptedException {
    LocalNetwork network = LocalNetwork.open(Path.of(arguments[0]));
    var runtime = new ClientRuntime(2);
    for (String argument : Arrays.copyOfRange(arguments, 1, arguments.length)) {
        int member = Integer.parseInt(argument);
        var verifier = new Verifier(network.genesis(), Ed25519.SCHEME);
        var key = network.keys().memberClient(member);
        var identity = new AdversaryIdentity(new MemberId(member), key, verifier);
        GranaryClient.connect(runtime.with(lyingAs(identity)), DirectorySource.unstored(verifier), member, key);
    }
    for (Path plot = Path.of("plot"); ; Thread.sleep(100)) {
        plan = Files.exists(plot) ? AdversaryPlan.parse(Files.readString(plot)) : AdversaryPlan.NONE;
    }
}

ClientHooks lyingAs(AdversaryIdentity identity) {
    return new ClientHooks() {
        @Override
        public ConnectionHook connections() {
            return ConnectionHook.NONE;
        }

        @Override
        public Machine wrap(Host host, Function<Host, Machine> honest) {
            var liar = new ByzantineInterceptor<>(identity, host, () -> plan, AttackIntensity.REAL, honest);
            keepFollowing(liar, host);
            return liar;
        }
    };
}

void keepFollowing(ByzantineInterceptor<?> liar, Host host) {
    host.clock().after(50, () -> {
        liar.followAdversaryPlan();
        keepFollowing(liar, host);
    });
}
