package granary.cli.operate;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.testbed.local.NodeReport;
import java.util.List;
import java.util.stream.Stream;

/** How far one layer is from stopping. A node that is not ready counts as one of the faults that the layer survives. */
record Margin(Committee committee, long ready, long working) {
    static List<Margin> ofEachLayer(Genesis genesis, List<NodeReport> reports) {
        return Stream.of(Layer.values())
                .map(layer -> of(genesis.committee(layer), reports))
                .toList();
    }

    private static Margin of(Committee committee, List<NodeReport> reports) {
        List<NodeReport> own = reports.stream()
                .filter(report -> report.node().layer() == committee.layer())
                .toList();
        return new Margin(
                committee,
                own.stream().filter(NodeReport::isReady).count(),
                own.stream().filter(NodeReport::isWorking).count());
    }

    long faultsToSpare() {
        return committee.faults() - (committee.size() - ready);
    }

    boolean hasQuorum() {
        return working >= committee.quorum();
    }

    @Override
    public String toString() {
        return "%-9s  %2d of %2d ready  %s".formatted(committee.layer(), ready, committee.size(), verdict());
    }

    private String verdict() {
        if (!hasQuorum()) {
            return "NO QUORUM: it needs " + committee.quorum();
        }
        if (faultsToSpare() <= 0) {
            return "working, with NO MARGIN for another fault";
        }
        return "survives " + faultsToSpare() + (faultsToSpare() == 1 ? " more fault" : " more faults");
    }
}
