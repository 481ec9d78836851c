//! The names that draw something, in SVG and in the HTML that its labels may be written in.

use std::collections::HashSet;
use std::sync::LazyLock;

use quick_xml::name::{Namespace, ResolveResult};

const SVG: &str = "http://www.w3.org/2000/svg";
const HTML: &str = "http://www.w3.org/1999/xhtml";
const MATHML: &str = "http://www.w3.org/1998/Math/MathML";
pub(super) const XLINK: &str = "http://www.w3.org/1999/xlink";
/// Those whose declarations are kept.
pub(super) const NAMESPACES: [&str; 4] = [SVG, HTML, XLINK, ""];

/// The elements of SVG that show no text of their own.
const SHAPES: &str = "
    svg g defs symbol use switch view image path rect circle ellipse line polyline polygon
    marker clipPath mask pattern linearGradient radialGradient stop solidColor solidcolor hatch
    hatchpath meshgradient meshrow meshpatch filter feBlend feColorMatrix feComponentTransfer
    feComposite feConvolveMatrix feDiffuseLighting feDisplacementMap feDistantLight feDropShadow
    feFlood feFuncA feFuncB feFuncG feFuncR feGaussianBlur feImage feMerge feMergeNode
    feMorphology feOffset fePointLight feSpecularLighting feSpotLight feTile feTurbulence
    animate animateColor animateMotion animateTransform mpath set font font-face font-face-src
    font-face-name glyph missing-glyph hkern vkern flowRoot flowRegion tref tbreak";
/// Those that do. A title shows under the pointer.
const LABELS: &str = "text tspan textPath textArea flowDiv flowPara flowSpan a title foreignObject";
const HTML_LABELS: &str = "
    html body div span p br hr a b i u s em strong strike del ins mark small big sub sup code tt
    kbd samp var pre font center blockquote q cite abbr nobr wbr label section h1 h2 h3 h4 h5 h6
    ul ol li dl dt dd table caption colgroup col thead tbody tfoot tr th td";
const HTML_UNDRAWN: &str = "meta title script template";
const ATTRIBUTES: &str = "
    id class style lang href target version baseProfile type media role aria-label viewBox
    preserveAspectRatio x y z x1 y1 x2 y2 cx cy r rx ry fx fy fr dx dy width height d points
    pathLength transform transform-origin rotate textLength lengthAdjust startOffset method
    spacing side path requiredExtensions requiredFeatures systemLanguage alignment-baseline
    baseline-shift clip clip-path clip-rule color color-interpolation
    color-interpolation-filters color-rendering cursor direction display dominant-baseline
    enable-background fill fill-opacity fill-rule filter flood-color flood-opacity font
    font-family font-size font-size-adjust font-stretch font-style font-variant font-weight
    glyph-orientation-horizontal glyph-orientation-vertical image-rendering kerning
    letter-spacing lighting-color marker marker-end marker-mid marker-start mask mask-type
    opacity overflow paint-order pointer-events shape-rendering solid-color solid-opacity
    stop-color stop-opacity stroke stroke-dasharray stroke-dashoffset stroke-linecap
    stroke-linejoin stroke-miterlimit stroke-opacity stroke-width text-anchor text-decoration
    text-overflow text-rendering unicode-bidi vector-effect visibility white-space word-spacing
    writing-mode refX refY markerUnits markerWidth markerHeight orient clipPathUnits maskUnits
    maskContentUnits patternUnits patternContentUnits patternTransform gradientUnits
    gradientTransform spreadMethod offset hatchUnits hatchContentUnits pitch filterUnits
    filterRes primitiveUnits in in2 result mode values tableValues slope intercept amplitude
    exponent operator k1 k2 k3 k4 order kernelMatrix divisor bias targetX targetY edgeMode
    kernelUnitLength preserveAlpha surfaceScale diffuseConstant specularConstant
    specularExponent scale xChannelSelector yChannelSelector azimuth elevation stdDeviation
    radius pointsAtX pointsAtY pointsAtZ limitingConeAngle baseFrequency numOctaves seed
    stitchTiles attributeName attributeType begin dur end min max restart repeatCount repeatDur
    calcMode keyTimes keySplines keyPoints from to by additive accumulate origin unicode
    unicode-range glyph-name arabic-form orientation horiz-adv-x horiz-origin-x horiz-origin-y
    vert-adv-y vert-origin-x vert-origin-y units-per-em ascent descent cap-height x-height
    alphabetic underline-position underline-thickness u1 u2 g1 g2 k align valign bgcolor border
    cellpadding cellspacing colspan rowspan span face size dir nowrap noshade start reversed
    hidden
    value rules frame clear compact";

/// What an element is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Shape,
    Label,
    Sheet,
    /// Neither it nor its children are shown.
    Undrawn,
}

impl Role {
    /// Gives `None` for one that may be shown, and is not known.
    pub(super) fn of(namespace: ResolveResult, name: &str) -> Option<Self> {
        let is_among = |names: &str| names.split_ascii_whitespace().any(|it| it == name);
        let namespace = match namespace {
            ResolveResult::Bound(Namespace(it)) => it,
            ResolveResult::Unbound => SVG,
            ResolveResult::Unknown(_) => "",
        };
        match namespace {
            SVG | HTML if name == "style" => Some(Self::Sheet),
            SVG if is_among(LABELS) => Some(Self::Label),
            SVG if is_among(SHAPES) => Some(Self::Shape),
            HTML if is_among(HTML_LABELS) => Some(Self::Label),
            HTML | MATHML if !is_among(HTML_UNDRAWN) => None,
            _ => Some(Self::Undrawn),
        }
    }
}

/// Whether an attribute with no prefix can change how its element looks.
pub(super) fn draws(attribute: &str) -> bool {
    static ALL: LazyLock<HashSet<&str>> =
        LazyLock::new(|| ATTRIBUTES.split_ascii_whitespace().collect());
    ALL.contains(attribute)
}
