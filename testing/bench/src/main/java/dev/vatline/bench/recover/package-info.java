/** How soon a busy cluster has its usual times again, after a fault that leaves it with a backlog. */
package dev.vatline.bench.recover;
