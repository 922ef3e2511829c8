/**
 * A whole network on one machine, each node its own process, all in one folder:
 *
 * <pre>
 * genesis.json, accounts.bin   what every member would be given
 * plan.json                    what was asked for
 * secret                       from which every demo key is derived
 * example/                     two of those keys as files, for the examples
 * nodes/storage-7/             node.toml, key, data/, log, pid
 * </pre>
 *
 * The processes outlive whoever started them. The folder is the only record of them, so any later command can take over.
 */
@NullMarked
package granary.localnet;

import org.jspecify.annotations.NullMarked;
