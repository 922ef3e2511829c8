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
    private final List<Action> open = new ArrayList<>();

    public FaultedNode(NodeControls controls) {
        this.controls = controls;
    }

    @Override
    public void begin(Action action) {
        strike(action);
        if (action == Mishap.WIPE) {
            controls.emptyDisk();
        } else if (action == Mishap.ROLLBACK) {
            controls.restoreOlderDisk();
        }
    }

    private void strike(Action action) {
        boolean wasDown = isDown();
        boolean wasPaused = isPaused();
        open.add(action);
        if (wasDown && !(action instanceof LinkFault)) {
            return;
        }
        switch (action) {
            case Mishap.KILL, Mishap.WIPE, Mishap.ROLLBACK -> controls.kill();
            case Mishap.PAUSE -> {
                if (!wasPaused) {
                    controls.pause();
                }
            }
            case Mishap.ISOLATE -> setSwitchesUnlessPaused();
            case Lying _ -> setSwitchesUnlessPaused();
            case LinkFault _ -> controls.setLink(List.copyOf(open));
        }
    }

    @Override
    public void end(Action action) {
        open.remove(action);
        if (isDown() && !(action instanceof LinkFault)) {
            return;
        }
        switch (action) {
            case Mishap.KILL, Mishap.WIPE, Mishap.ROLLBACK -> restart();
            case Mishap.PAUSE -> {
                if (!isPaused()) {
                    controls.resume();
                    setSwitchesUnlessPaused();
                }
            }
            case Mishap.ISOLATE -> setSwitchesUnlessPaused();
            case Lying _ -> setSwitchesUnlessPaused();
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
        for (Action action : open) {
            if (!(action instanceof LinkFault)) {
                switches.add(action instanceof Lying(var tactic) ? tactic.switchName() : action.word());
            }
        }
        controls.setSwitches(switches);
    }

    private boolean isDown() {
        return open.contains(Mishap.KILL) || open.contains(Mishap.WIPE) || open.contains(Mishap.ROLLBACK);
    }

    private boolean isPaused() {
        return open.contains(Mishap.PAUSE);
    }
}
