//! Points of the curve −x² + y² = 1 + dx²y², several to a vector.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson (2008). They are complete: they hold for any two points of the
//! curve, including equal ones and those of small order.

use crate::field::{Field, Limbs, MAX_WIDTH, ONE, ZERO, canonical, from_bytes};

/// −121665 / 121666.
const D: Limbs = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const ROOT_OF_MINUS_ONE: Limbs =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// Stands for (x/z, y/z), with xy = zt. Each has an excess of 1.
#[derive(Clone, Copy)]
pub(crate) struct Points<F> {
    x: F,
    y: F,
    z: F,
    t: F,
}

/// Points in the form in which they are added: y + x, y − x, 2dt and 2z.
pub(crate) struct Addends<F>([F; 4]);

/// One point as y + x, y − x, 2dt, −2dt and 2z. Its negative has each of the two pairs the other way round.
pub(crate) type StoredPoint = [Limbs; 5];

pub(crate) const STORED_IDENTITY: StoredPoint = [ONE, ONE, ZERO, ZERO, [2, 0, 0, 0, 0]];

impl<F: Field> Addends<F> {
    /// `point` gives each place's point, and whether to take its negative.
    #[inline(always)]
    pub fn load<'a>(point: impl Fn(usize) -> (&'a StoredPoint, bool)) -> Self {
        let mut points = [(&STORED_IDENTITY, false); MAX_WIDTH];
        for (place, it) in points[..F::WIDTH].iter_mut().enumerate() {
            *it = point(place);
        }
        let signed = |place: usize, part: usize| &points[place].0[part ^ usize::from(points[place].1)];
        Self([
            F::load(|place| signed(place, 0)),
            F::load(|place| signed(place, 1)),
            F::load(|place| signed(place, 2)),
            F::load(|place| &points[place].0[4]),
        ])
    }

    /// Puts the points `stride` apart.
    #[inline(always)]
    pub fn store(&self, to: &mut [StoredPoint], stride: usize) {
        let [sum, difference, t, z] = &self.0;
        for (part, numbers) in [sum, difference, t, &t.negated(), z].into_iter().enumerate() {
            numbers.store(|place, number| to[place * stride][part] = number);
        }
    }
}

impl<F: Field> Points<F> {
    #[inline(always)]
    pub fn identity() -> Self {
        Self { x: F::splat(&ZERO), y: F::splat(&ONE), z: F::splat(&ONE), t: F::splat(&ZERO) }
    }

    #[inline(always)]
    pub fn addends(&self) -> Addends<F> {
        let Self { x, y, z, t } = self;
        Addends([y.add(x), y.sub(x), t.add(t).mul(&F::splat(&D)), z.add(z)])
    }

    #[inline(always)]
    pub fn add(&mut self, Addends([sum, difference, t, z]): &Addends<F>) {
        let (a, b) = (self.y.sub(&self.x).mul(difference), self.y.add(&self.x).mul(sum));
        let (c, d) = (self.t.mul(t), self.z.mul(z));
        self.set_fractions(&b.sub(&a), &d.add(&c), &b.add(&a), &d.sub(&c));
    }

    #[inline(always)]
    pub fn double(&mut self) {
        let (xx, yy, zz) = (self.x.square(), self.y.square(), self.z.square());
        let under_y = zz.add(&zz).add(&xx).sub(&yy).carried();
        self.set_fractions(&self.x.add(&self.x).mul(&self.y), &yy.sub(&xx), &yy.add(&xx), &under_y);
    }

    #[inline(always)]
    fn set_fractions(&mut self, x: &F, under_x: &F, y: &F, under_y: &F) {
        self.x.set_product(x, under_y);
        self.y.set_product(y, under_x);
        self.z.set_product(under_x, under_y);
        self.t.set_product(x, y);
    }

    #[inline(always)]
    pub fn negated(&self) -> Self {
        Self { x: self.x.negated().carried(), t: self.t.negated().carried(), ..*self }
    }

    /// Whether eight times the sum of all places is the identity.
    #[inline(always)]
    pub fn sum_has_small_order(mut self) -> bool {
        let mut stored = [STORED_IDENTITY; MAX_WIDTH];
        for step in 0..F::WIDTH.ilog2() {
            self.addends().store(&mut stored, 1);
            self.add(&Addends::load(|place| (&stored[place ^ (1 << step)], false)));
        }
        for _ in 0..3 {
            self.double();
        }
        let [x, y, z] = [self.x.numbers(), self.y.numbers(), self.z.numbers()].map(|it| canonical(&it[0]));
        // No point has z = 0. But all zeros would absorb every addition, so a fault that made them must not pass.
        x == ZERO && y == z && z != ZERO
    }

    /// Decodes two vectors, whose long chains of squarings then overlap. Also says in which places both are on the curve.
    /// As ZIP-215 demands, y may be p or more, and an x of zero may have either sign.
    #[inline(always)]
    pub fn decode(encodings: [[&[u8; 32]; MAX_WIDTH]; 2]) -> ([Self; 2], [bool; MAX_WIDTH]) {
        let (one, mut points) = (F::splat(&ONE), [Self::identity(); 2]);
        // x² = u/v.
        let (mut u, mut v) = ([one; 2], [one; 2]);
        for side in 0..2 {
            let numbers = encodings[side].map(from_bytes);
            points[side].y = F::load(|place| &numbers[place]);
            let yy = points[side].y.square();
            (u[side], v[side]) = (yy.sub(&one).carried(), yy.mul(&F::splat(&D)).add(&one));
        }
        // If there is a root, it is u(uv)^((p − 5)/8), or that times the root of −1.
        let guesses = squared_times(power_for_root(squared_times(u, 0, &v)), 0, &u);
        let mut is_on_curve = [true; MAX_WIDTH];
        for side in 0..2 {
            let (guess, point) = (&guesses[side], &mut points[side]);
            let vxx = guess.square().mul(&v[side]);
            let errors = [vxx.sub(&u[side]).numbers(), vxx.add(&u[side]).numbers()];
            let (mut roots, others) = (guess.numbers(), guess.mul(&F::splat(&ROOT_OF_MINUS_ONE)).numbers());
            for place in (0..F::WIDTH).filter(|&place| canonical(&errors[0][place]) != ZERO) {
                roots[place] = others[place];
                is_on_curve[place] &= canonical(&errors[1][place]) == ZERO;
            }
            let signed = [roots, F::load(|place| &roots[place]).negated().numbers()];
            let sign = |place: usize| usize::from(encodings[side][place][31] >> 7);
            point.x = F::load(|place| &signed[canonical(&roots[place])[0] as usize & 1 ^ sign(place)][place])
                .carried();
            point.t = point.x.mul(&point.y);
        }
        (points, is_on_curve)
    }
}

/// Squares each of the pair so many times, and then multiplies it by its factor.
#[inline(always)]
fn squared_times<F: Field>([mut a, mut b]: [F; 2], squarings: usize, factors: &[F; 2]) -> [F; 2] {
    for _ in 0..squarings {
        a.square_in_place();
        b.square_in_place();
    }
    [a.mul(&factors[0]), b.mul(&factors[1])]
}

/// Raises to (p − 5)/8, which in binary is 250 ones, a zero and a one. Each name says how many ones its exponent has.
#[inline(always)]
fn power_for_root<F: Field>(ones_1: [F; 2]) -> [F; 2] {
    let ones_2 = squared_times(ones_1, 1, &ones_1);
    let ones_4 = squared_times(ones_2, 2, &ones_2);
    let ones_5 = squared_times(ones_4, 1, &ones_1);
    let ones_10 = squared_times(ones_5, 5, &ones_5);
    let ones_20 = squared_times(ones_10, 10, &ones_10);
    let ones_25 = squared_times(ones_20, 5, &ones_5);
    let ones_50 = squared_times(ones_25, 25, &ones_25);
    let ones_100 = squared_times(ones_50, 50, &ones_50);
    let ones_125 = squared_times(ones_100, 25, &ones_25);
    let ones_250 = squared_times(ones_125, 125, &ones_125);
    squared_times(ones_250, 2, &ones_1)
}
