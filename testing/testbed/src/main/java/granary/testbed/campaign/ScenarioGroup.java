package granary.testbed.campaign;

import java.util.Collection;
import java.util.List;

/** Scenarios that share one network, in their order. */
record ScenarioGroup(String name, List<Scenario> scenarios) {
    /** All of it if it is named itself, and else the scenarios that are. */
    ScenarioGroup only(Collection<String> names) {
        return names.contains(name)
                ? this
                : new ScenarioGroup(
                        name,
                        scenarios.stream()
                                .filter(scenario -> names.contains(scenario.name()))
                                .toList());
    }
}
