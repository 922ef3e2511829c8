package granary.testbed.bench.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Keeps one node in the state that its open faults add up to. It is down while any fault holds it down and paused while
 * any pauses it, and if it restarts in the middle of another fault, it goes back into that.
 */
public final class FaultedNode implements Faultable {
    private final NodeControls controls;
    private final List<FaultAction> open = new ArrayList<>();

    public FaultedNode(NodeControls controls) {
        this.controls = controls;
    }

    @Override
    public void begin(FaultAction action) {
        strike(action);
        if (action == NodeFault.REPLACE) {
            controls.replace();
        } else if (action == NodeFault.WIPE) {
            controls.emptyDisk();
        } else if (action == NodeFault.ROLLBACK) {
            controls.restoreOlderDisk();
        }
    }

    private void strike(FaultAction action) {
        boolean wasDown = isDown();
        boolean wasPaused = isPaused();
        open.add(action);
        if (wasDown && !(action instanceof LinkFault)) {
            return;
        }
        switch (action) {
            case NodeFault.KILL, NodeFault.WIPE, NodeFault.ROLLBACK -> controls.kill();
            case NodeFault.REPLACE -> {}
            case NodeFault.PAUSE -> {
                if (!wasPaused) {
                    controls.pause();
                }
            }
            case NodeFault.ISOLATE -> setSwitchesUnlessPaused();
            case LieFault _ -> setSwitchesUnlessPaused();
            case LinkFault _ -> controls.setLink(List.copyOf(open));
        }
    }

    @Override
    public void end(FaultAction action) {
        open.remove(action);
        if (isDown() && !(action instanceof LinkFault)) {
            return;
        }
        switch (action) {
            case NodeFault.KILL, NodeFault.WIPE, NodeFault.ROLLBACK -> restart();
            case NodeFault.REPLACE -> {}
            case NodeFault.PAUSE -> {
                if (!isPaused()) {
                    controls.resume();
                    setSwitchesUnlessPaused();
                }
            }
            case NodeFault.ISOLATE -> setSwitchesUnlessPaused();
            case LieFault _ -> setSwitchesUnlessPaused();
            case LinkFault _ -> controls.setLink(List.copyOf(open));
        }
    }

    private void restart() {
        controls.start();
        if (isPaused()) {
            controls.pause();
        }
        setSwitchesUnlessPaused();
    }

    /** A paused process cannot take a message, so it gets its switches when it wakes. */
    private void setSwitchesUnlessPaused() {
        if (isPaused()) {
            return;
        }
        var switches = new TreeSet<String>();
        for (FaultAction action : open) {
            if (!(action instanceof LinkFault) && action != NodeFault.REPLACE) {
                switches.add(action instanceof LieFault(var tactic) ? tactic.switchName() : action.word());
            }
        }
        controls.setSwitches(switches);
    }

    private boolean isDown() {
        return open.contains(NodeFault.KILL) || open.contains(NodeFault.WIPE) || open.contains(NodeFault.ROLLBACK);
    }

    private boolean isPaused() {
        return open.contains(NodeFault.PAUSE);
    }
}
