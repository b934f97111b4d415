/** A node's dealings with other nodes: connections, finding leaders, funnels, second copies and the control path. */
package dev.vatline.node.peer;
