import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;

/**
 * Founds a local network with the same number of nodes in every layer, which {@code granary up} then resumes.
 *
 * <p>Usage: {@code granary java Found.java DIR SIZE ACCOUNTS LIARS}
 */
void main(String[] arguments) throws ReflectiveOperationException {
    // A plan offers two sizes, and is asked only while founding. Afterwards everything follows genesis.
    for (String layer : List.of("ordering", "storage", "execution")) {
        var count = NetworkPlan.Size.class.getDeclaredField(layer);
        count.setAccessible(true);
        count.setInt(NetworkPlan.Size.SMALL, Integer.parseInt(arguments[1]));
    }
    var plan = new NetworkPlan(
            NetworkPlan.Size.SMALL, Integer.parseInt(arguments[2]), 1_000_000, NetworkPlan.Signing.EACH);
    try (LocalNetwork network = LocalNetwork.create(Path.of(arguments[0]), plan)) {
        if (Boolean.parseBoolean(arguments[3])) {
            network.allowByzantineNodes();
        }
    }
}
