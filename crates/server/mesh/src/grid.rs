//! Grid routing: a message goes through one relay, so that a node needs links only to its own row and column.
//! The two possible relays are called *corners*.
//!
//! ```text
//! from ──────▶ first corner
//!  ┊               │
//! second corner ┈▶ to
//! ```

use tollgate_topology::NodeId;

/// The members in order of ID, laid out in rows of about √N. Nodes that disagree about the members pick
/// different relays, which does no harm: a relay always sends straight to the destination.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Grid {
    nodes: Vec<NodeId>,
    width: usize,
}

impl Grid {
    pub fn new(nodes: impl IntoIterator<Item = NodeId>) -> Self {
        let mut nodes: Vec<NodeId> = nodes.into_iter().collect();
        nodes.sort_unstable();
        nodes.dedup();
        let square = nodes.len().saturating_sub(1).isqrt() + 1;
        let links = |width| width + nodes.len().div_ceil(width);
        // A node in a short last row lacks some first corners. So a narrower grid is better if it is full and needs no more links.
        let is_better = |&width: &usize| nodes.len() % width == 0 && links(width) <= links(square);
        let full = (3..square).find(is_better).filter(|_| nodes.len() % square > 0);
        Self { width: full.unwrap_or(square), nodes }
    }

    /// The relays between two nodes, best first: the corner in the sender's row, then the one in its
    /// column. There are none if the two share a row or a column, or if either is not a member.
    pub fn corners(&self, from: NodeId, to: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let at = |row, column| self.nodes.get(row * self.width + column).copied();
        let corners = match (self.place(from), self.place(to)) {
            (Some(from), Some(to)) if from.0 != to.0 && from.1 != to.1 => {
                [at(from.0, to.1), at(to.0, from.1)]
            }
            _ => [None, None],
        };
        corners.into_iter().flatten()
    }

    pub fn columns(&self) -> usize {
        self.width
    }

    /// Row by row.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// The members in this node's row, in order.
    pub(crate) fn row_of(&self, node: NodeId) -> &[NodeId] {
        self.place(node).and_then(|(row, _)| self.nodes.chunks(self.width).nth(row)).unwrap_or_default()
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.place(node).is_some()
    }

    /// How many others share a full row or a full column with a node.
    pub(crate) fn links_per_node(&self) -> usize {
        (self.width + self.nodes.len().div_ceil(self.width)).saturating_sub(2)
    }

    /// Row and column.
    fn place(&self, node: NodeId) -> Option<(usize, usize)> {
        let index = self.nodes.binary_search(&node).ok()?;
        Some((index / self.width, index % self.width))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn the_row_comes_first() {
        let grid = Grid::new((1..=8).map(NodeId));
        let corners =
            |from, to| grid.corners(NodeId(from), NodeId(to)).map(|node| node.0).collect::<Vec<_>>();
        assert_eq!(corners(1, 5), [2, 4]);
        assert_eq!(corners(7, 3), [1], "the last row is short");
        for (from, to) in [(1, 3), (1, 7), (1, 1), (1, 99)] {
            assert!(corners(from, to).is_empty());
        }
    }

    #[test]
    fn no_node_needs_more_links_than_its_row_and_column() {
        for count in (0..=70).chain([256]) {
            let grid = Grid::new((0..count).map(|index| NodeId(3 * index + 1)));
            let mut links: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
            for (&from, &to) in grid.nodes.iter().flat_map(|a| grid.nodes.iter().map(move |b| (a, b))) {
                let relay = grid.corners(from, to).next().unwrap_or(to);
                for (a, b) in [(from, relay), (relay, to)].into_iter().filter(|(a, b)| a != b) {
                    links.entry(a).or_default().insert(b);
                }
            }
            assert!(links.values().all(|others| others.len() <= grid.links_per_node()));
            assert!(grid.links_per_node() as f64 <= 2.0 * f64::from(count).sqrt());
        }
    }
}
