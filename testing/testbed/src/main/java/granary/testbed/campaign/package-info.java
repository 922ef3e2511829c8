/**
 * The fault campaign: every fault and lie, on real processes under load. See {@code docs/campaign.md}.
 *
 * <p>The {@code ScenarioCatalogue} lists the scenarios, in parts. Each part is one benchmark on a fresh network, whose faults a
 * {@code ScenarioRunner} causes one scenario after another. The benchmark has the history checked, and a {@code GroupVerdict} adds
 * what a campaign demands beyond that: progress, recovery, lies that were really told, and an audit that agrees.
 */
@NullMarked
package granary.testbed.campaign;

import org.jspecify.annotations.NullMarked;
