package granary.testbed.sim;

import granary.protocol.genesis.Peer;
import granary.protocol.verify.Fault;
import java.util.function.Consumer;

/** Prints the trace of a run, one line for each message and fault, with hashes and signatures cut short. */
public final class TracePrinter implements Observer {
    private static final int LONGEST_LINE = 400;

    private final SimWorld world;
    private final Consumer<String> lines;

    public TracePrinter(SimWorld world, Consumer<String> lines) {
        this.world = world;
        this.lines = lines;
    }

    @Override
    public void delivered(SimMessage envelope) {
        String line = envelope.toString()
                .replaceAll(", signature=\\p{XDigit}{128}|Entry\\[signer=(\\d+)[^]]*]", "$1")
                .replaceAll("(\\p{XDigit}{6})\\p{XDigit}{58}", "$1")
                .replaceAll("(?<==)[A-Z]\\w+\\[|(?<=\\[)entries=", "[");
        print(line.length() > LONGEST_LINE ? line.substring(0, LONGEST_LINE) + "..." : line);
    }

    @Override
    public void started(SimProcess process) {
        noted(process + " starts");
    }

    @Override
    public void stopped(SimProcess process) {
        noted(process + " stops");
    }

    @Override
    public void diskReplaced(SimNode node) {
        noted(node + " has its disk replaced");
    }

    @Override
    public void blamed(SimProcess accuser, Peer accused, Fault fault) {
        noted(accuser + " blames " + accused + " for " + fault);
    }

    @Override
    public void noted(String event) {
        print("** " + event);
    }

    private void print(String line) {
        lines.accept("%7d %s".formatted(world.elapsedMillis(), line));
    }
}
